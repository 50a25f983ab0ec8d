# One machine's setting compacted the cluster's history

`outside/min_age_of_one_machine`, found by an independent tester, a model.

**How it showed.** With `history.min_age` at 90 days on two machines of three, a minute-old message was compacted, and the status said nothing.

**Cause.** The governor read the settings of the front that it ran on. Each shard likewise took `media.max_age`, the delivery grace and a lowered share from its own machine.

**Fix.** Each node writes those settings to the log, and whoever deletes takes the value that keeps most (`cluster/budget/agreed.py`). The status warns of a difference.

| Option that lost | Why |
|---|---|
| One value in the log, changed only by a command | The documented settings, and `--set`, would stop working after the first start |
| Carrying the values in heartbeats | The careful machine's value would go when that machine is down |
| The last node to start decides | A machine that was missed would undo the change at its next restart |

**Cost.** Keeping less takes a restart of every node, or the removal of one that is down. A node that has not started since the upgrade has no say yet.

**Test.** `tests/budget/test_agreed_settings.py`.
