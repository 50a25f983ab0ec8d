# A passing fault could cost an acknowledged write its effect

K8, from the project's own papers. A developer, a model, showed it with planted faults.

**How it showed.** A message between shards was set aside for good after three tries that met an unreadable blob or a lack of memory. One that met a late loan of space was dropped at once, as if refused.

**Cause.** The outbox took every error but `Unavailable` for a bug, and every `MatrixError` for a refusal. Indexers already told such faults apart.

**Fix.** Both now use one list, `PASSING_FAULTS`. A message that meets one waits, and so do those behind it.

**Cost.** While a blob that a message needs is lost, writes that post to its shard wait. `cairn status` names the blob.

**Still open.** An operation or an indexer that has a bug cannot give its effect, and no such bug is known. Each way of keeping the effect does more harm:

| Option | Harm |
|---|---|
| Retry for ever | One message stops all others between two shards, until a new release |
| Apply it after that release | It would undo newer messages, such as a leave after a join |
| Refuse the event whose indexer fails | Other servers accept it, so the room's state would differ |

So the message is kept for diagnosis, and the log has the traceback. `tests/known_bugs/storage/test_effect_with_a_bug_is_lost.py` plants such a bug.

**Test.** `test_a_passing_fault_costs_no_message` in `tests/cluster/test_undeliverable_messages.py`. It failed without the fix.
