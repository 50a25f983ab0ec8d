# A machine that is rolled back with its memory was not noticed

K26, from [tokens-from-a-lost-future](../tokens-from-a-lost-future.md).

A shard starts an era when it opens, so a process that is put back by a snapshot goes on in the same one. Once it has passed a token's position again, that token was believed, and its client missed events.

**Why nothing inside can tell.** Disk, memory and the monotonic clock all go back together, so the process is in a state that it really was in. Only something outside differs.

| Signal | Why not |
|---|---|
| A token that is ahead of the shard | It must come before the shard passes it, which takes seconds |
| A step of the wall clock | It comes late or never. Positions that are given out until then stay ambiguous |
| A new era every few seconds | That narrows the window and does not close it. Tokens would also outlive the 512 eras that are kept |
| The hypervisor's generation ID | Not every hypervisor has one, and none could be tried here |

**Fix.** The two futures differ in what they draw at random. Each commit that takes positions stores a 32-bit tag. A front is told a shard's latest ahead of any reply or push, and puts it in its tokens.
A token whose tag the shard lacks is treated like one from a lost era. A session that is resumed asks the shards about tags that its front has not heard.

| Option that lost, all reasoned | Why |
|---|---|
| A new era at each commit | Every sync would have to ask the shard |
| Random numbers kept by each front, in memory or in a file | A crash loses the newest, so good tokens would look lost |
| Tags only on a server of one node | Built first. But nodes that share a virtual machine are all rolled back by its snapshot |

**Cost.** On one node: a row of 15 bytes in each commit that takes a position, about 10 bytes a shard in a token, and up to a call a shard when a session is resumed. At 100 messages a second to four syncing members each, on shared cores, alternate runs took 4.23, 4.53 and 4.66 ms of CPU a message with tags, and 4.62, 4.65 and 4.46 ms without, so the cost is within the noise of about 5%. A token grew from 96 characters to 157. A token now changes when its shards do, even with no news for the device.

**What stays.** Tags grow with the commits, and a token may come after any time, so a bounded disk must forget some. Two pasts that differ only in a forgotten commit then leave the same disk, and the token is good in one and lost in the other.
To refuse it would repeat events and room keys for every device that was long away, so it is believed if its era allows. The tags also rest on the kernel giving a restored machine fresh random numbers.

**Tests.** `tests/cluster/test_position_tags.py` sets a running shard back, and `tests/client/test_rolled_back_tokens.py` gives a server tokens with other tags. No real snapshot was tried.

## What a tester found

The tester, a model, took tokens from 0.5.0 through the upgrade, a kill under load, an absence of 6,000 messages at a small budget, two moves, and a change to one node and back. None was taken for a lost one.

| Fault | Fix |
|---|---|
| A resumed sync waited for every shard to judge its tag, so one shard that was down held up all of a member's rooms | Only the member's own shard is awaited. Each other judges its tag when it is asked for news, and the token keeps the old tag until then |
| After a cluster shrank to one node, the shards that had stayed open drew no tags | Every shard now draws them |

## Tags in a cluster

Clusters drew no tags at first, for fear of the cost. A front forgot all its tags when any worker went, so a failover would have added a call for every session and shard.

| Cost | What bounds it |
|---|---|
| A row for each commit | It is part of the commit's record. Old rows are deleted 256 to a scan |
| A notice for each reply | It is encoded once a commit, goes to each caller once, and shares the reply's frame |
| Sessions that stay on their front at a failover | The front names its last tag in the frame of its first call to the new owner. If the shard has it, nothing is said and no session is in doubt. If not, the shard refuses that connection's calls, and the front fails them, as they may hold lost positions |
| Sessions that come from a dead front | A front has one question open for each shard. All sessions that ask meanwhile share the next |

| Option that lost, all reasoned | Why |
|---|---|
| Ask the new owner before sending it any call | A round trip more at each failover, and waiting calls could not run while the old lease ends |
| Cache verdicts by tag | Tokens from a busy shard nearly all have different tags |
| Send every tag to every front | Its cost grows with commits times fronts |

**Numbers.** Three nodes with 48 shards took 100 messages a second, each to four syncing members, on four shared cores. Alternate runs took 9.61, 9.80 and 9.33 ms of CPU a message with tags, and 10.55, 9.68 and 9.35 ms without.
So the cost is below the noise, which would hide a few percent. The token of a member of four rooms grew from 90 to 96 characters to 136 to 157.
Tokens from 0.5.0 went through the upgrade, a kill of all three nodes, a failover under load and a move, and none was taken for a lost one. The checker passed through a kill and a move.

**Two faults of the first design.**

- A lost tag was ignored if its token lay past the end of its era, since the era seemed to show the rollback already. But the era goes on after the rollback, so its end is later than what survived, and a page that stopped at the token left events out.
  A lost tag now always voids the token's position. The price is that after a restore from a backup too, a page up to such a token does not stop, and one from it starts at the room's beginning.
- A front makes short-lived `Cluster` objects on its own dialer, as for the status of a move. Each took over the handler for tags, and the front heard no more of them. The first now keeps it.

**What a tester found.** The tester, a model, kept 2,000 sessions on three nodes through two kills and a pause. A third used sliding sync, and half changed connection at each request.
Each got its events and to-device messages once and in order, and no timeline was `limited`. The time that a failover took was not measured.

Pushers ignored tags. One on a front-only node that outlived a rollback kept its lost positions, and sent nothing until the shard had passed them. A rollback of the disk alone hid this in four runs, probably as duties then change hands.
A pusher now starts again from its stored token when its front learns of a rollback. That token has tags too, since a call to store it can cross the rollback. If it is lost, each room's newest unread notifications are sent again.
The test is `tests/client/test_front_outlives_a_rollback.py`.

## In a cluster it could lose a record

A ledger that is put back with its memory keeps its boot, so it passed for one that forgot nothing. Any two such answers ended a takeover's wait. With the one ledger that lagged, that hid a committed record.

**Fix.** A takeover hears every ledger whose node has heartbeats, unless that node has found its own link bad, when nobody may be able to reach it. A cut link to one of them would then hold the shard for as long as it lasts, so after 0.25 s of silence the fence is also relayed through a node that has answered.
**Cost.** A takeover waits for the slowest living ledger, and for a dead one until its workers are expelled. A supervisor that hangs held takeovers for the 15 s until its workers left. Their heartbeats now report its first unanswered call, which takes about 3 s. With one of five supervisors paused and another node killed, every shard served again after 3.7 s, in one run.

**Test.** `tests/cluster/test_takeover_hears_living_ledgers.py`.

## What no cluster can know

Let a and b acknowledge a write while c lags. Then b is put back with its memory, and a is silent. What b and c now hold and hear is exactly what they would if the write had never been made and a had died.
In that case they must serve, as only one node of three has failed. So they serve in this one too. The argument is the same for ledgers and for etcd's members, and for any majority of nodes that lack the write.
It takes one rolled-back node and every other holder silent, which is a majority. A holder that answers is heard by a takeover, and in etcd it has passed the write on while b was away.

A second reader, a model, checked this and "What stays". Both hold: this one assumes nothing about the protocol, so it covers etcd. The other shows that some tags must be forgotten. How many are kept is a choice.
