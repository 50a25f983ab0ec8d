# A repeated join got a 409

**Found by** the promise checker, seed 7341 with `--hosts`, on overloaded cores. A join through another server had been repeated for 120 s while ledgers and owners were killed. The record has no leave for that room.

**Cause.** The driver answered 409 whenever the wish of a join or knock was closed and it saw no new membership. An empty row was deleted, so it could not tell why. Reading suggested two ways besides a leave, and tests showed four:

- Equal wishes share one number, so a try that gave up on another front closed the wish for both.
- The wish aged.
- A try with other content, such as a new display name, replaced it.
- An earlier try finished the join just before this one read the membership, which so did not change.

The record does not say which of them the checker met. Declines and invites never got the 409, and now have tests that say so.

**Fix.** The row counts the unanswered requests since the member last asked for another membership, and stays while there are any. A request that is still among them gets a 429, and any other a 409. `AnswerSearch` checks that in every state. A leave now also ends a join that has outlived its wish, and any 429 of a join that a leave has ended becomes a 409.

**Options that lost,** by reasoning:

- A 429 always: the client's repeat would undo a real leave.
- A number for each try: a delayed earlier try would still end the later one.
- Closing the wish only when its last try gives up: a dead front's try would hold it open, so its count of signatures would never start again. Ageing would remain.

**Cost.** One more commit for each remote join, knock or decline. A request whose front dies leaves a small row for 30 days, or until the member asks for another membership. The row sends nothing, and counts towards the member's 1 MiB.

## What that fix left

Two suspicions came from reading it, and were tried on running servers.

**A join that a leave had ended got a 502** if its request to the other server then failed. Clients repeat a 5xx as they do a 429, which would undo the leave. Both now become a 409.

**A non-member's leave gets a 200 while a join of theirs is unanswered.** If that join's front died, this lasts until the first leave, or for 30 days. It is no bug: the shard cannot tell a dead front from a slow one, and the client does not know whether it joined.
The 200 says that the member is out and that the join will not take effect, and both are true. The next leave gets a 403.

But the same leave, sent with `PUT /state`, got a 200 with an empty `event_id`, as no event is made. It now cancels the join and gets a 403.

The other answers to a non-member's leave were compared with a running Synapse:

| The user | Server in the room: both | Cairn outside it | Synapse outside it |
|---|---|---|---|
| Never joined | 403 | 403 | 404 |
| Has left | 200 | 200 | 200 |
| Was kicked | 403 | 200 | 403 |
| Is banned | 403 | 403 | 403 |

The 200 after a kick stays: the membership is `leave`, as the user asked, and nothing is changed.
