# A passing fault could cost an acknowledged write its effect

K8, from the project's own papers. A developer, a model, showed it with planted faults.

**How it showed.** A message between shards was set aside for good after three tries that met an unreadable blob or a lack of memory. One that met a late loan of space was dropped at once, as if refused.

**Cause.** The outbox took every error but `Unavailable` for a bug, and every `MatrixError` for a refusal. Indexers already told such faults apart.

**Fix.** Both now use one list, `PASSING_FAULTS`. A message that meets one waits, and so do those behind it.

**Cost.** While a blob that a message needs is lost, writes that post to its shard wait. `cairn status` names the blob.

**Test.** `test_a_passing_fault_costs_no_message` in `tests/cluster/test_undeliverable_messages.py`. It failed without the fix.

## A bug could too

A message whose operation broke three times was set aside for good, and an indexer that raised before it wrote was skipped. No such bug is known, so the tests plant them.

| Option | Verdict |
|---|---|
| Retry the message for ever | It stops all others between two shards, until a new release |
| Apply it alone after that release | It would undo newer messages, such as a leave after a join |
| **Park it, with later ones for the same user or room behind it** | Built. Messages for different subjects share a shard only by chance, so no code relies on their order |
| Mark the room, and index it again later | Many indexers depend on the moment of the change, and each would need a second form |
| **Refuse the write whose indexer fails** | Built. It already happened if the indexer had written, so a special case went |

A parked message is committed before its cause is acknowledged, and the server is not healthy while it has one. Past 256 KiB on a shard, senders wait and their writes are not acknowledged.
A failed try can reopen the shard, so the time of the next is kept by the process and not by the shard. An error with status 500 also used to count as a refusal, and is now a bug like any other.

**Cost.** With such a bug in an indexer, we refuse an event that other servers accept, and a mended release must fetch it. A parked effect shows late, and a direct call for its user can overtake it.

**Tests.** `tests/cluster/test_undeliverable_messages.py` and `tests/rooms/test_room_half_done_writes.py`. Their new cases failed without the fix.
