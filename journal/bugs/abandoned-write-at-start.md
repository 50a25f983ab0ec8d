# A starting node ran the writes whose clients had hung up

**Found by** the independent checker of promises, a model. Its load was repeated on three nodes: each client gives the restarting node 0.3 s, repeats its write on another, and then writes a newer value.

**How it showed.** When the node became ready, state and account data went back to the older value. That happened in six of six restarts, to one to three of the writes that were given up. With the fix it happened in none of six.

**Cause.** The gate holds requests until the front serves. [The guard](paused-front-runs-abandoned-write.md) spared any request under a second old, so that a handler of several calls would not stop halfway. It also
knew nothing of a call once that was sent, of other servers' requests, or of a request that had gone to the other cluster of a move. An independent tester of moves, a model, showed that last case, and it passes now.

**Fix.** One rule, with no time in it (`runtime/abandonment.py`): a request whose client has hung up never starts its first write, and one that has written is seen through.

| Where it waits | What stops it |
|---|---|
| The listen backlog, the front's admission queue, the budget's pacing, a password's hash, a paused front | The kernel is asked when the request begins, and at each call |
| The gate, at a start or while a move is sealed | It leaves the gate |
| A worker's queues, a shard that is opening, a read of the vault | The front withdraws the call when the client leaves. The shard refuses it if it has not written |
| A paused worker | Withdrawals are read before the calls that arrive with them |
| A link that is cut for under 3 s, or is slow | [A reset, and a roll call](write-in-a-slow-link.md) |
| The tunnel to the other cluster, and calls relayed to it | The withdrawal is passed on. Losing that connection counts as one |
| A TLS connection carried to another front | Nothing is passed on once the client has left |

A request has written once a command has been answered, or an operation in `api/first_writes.py`, or once it makes a `PUT` to another server. A command whose reply was lost is asked again as withdrawn, which gives
its stored reply and runs nothing. Before, such a request was left half done. Tasks that a request starts, and may share with others, no longer inherit its guard.

**Cost.** One system call for each call that comes before a request's first write, and a dictionary entry for each call at its receiver. Three new kinds of message, in wire 4. Other servers' transactions and handshakes are now given up like clients' writes.

**Options that lost.** Checking in the gate alone leaves every later wait open. Letting the shard say whether a call wrote would count bookkeeping, such as an allowance, as the first write.

**What no rule of this kind covers.** The news of a hang-up travels behind the request. A write can start before that news has reached the server, or if it is never sent, as by a client that vanishes. Such a write got no answer, and may apply.
A join, knock or leave through another server counts as begun once the room's shard has been asked, and [has a check of its own](slow-handshake-undoes-newer.md).

A reviewer, a model, saw that a login given up just after its guess was counted got no refund. The account is now read first, as the last case of `tests/accounts/test_guesses_are_counted_once.py` checks.

**Test.** `tests/cluster/test_hung_up_clients.py`. Nine of its twelve cases were seen to fail without the fix, and the others guard against stopping too much.
