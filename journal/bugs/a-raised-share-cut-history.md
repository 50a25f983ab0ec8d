# A raised share cut history at the restart

**Found by** an independent tester of the operator's tools, a model. It is also in 0.4.0.

**How it showed.** `cairn status` advised raising `shares.uploads`. With 0.4 in place of 0.2, a restart left 554 of 850 messages, with no question or warning.

**Cause.** The governor took the shares from its settings at each start, and nothing remembered the earlier ones.

**Fix.** The log holds the granted shares. A class's capacity and the governor both use the lesser of that and the setting. The governor grants a raise at once if
history's room does not shrink, as when another share is lowered by as much. Otherwise it waits for a steady reading in which history fits. Until then status names
the share in force and the budget that would do. `cairn budget set` with the present size and `--yes` accepts the cut.

**Cost.** A raise that fits waits until every node has been up for ten settling times, and for the next survey: a minute or two on a small server, and up to an hour on the largest.
A server that compacts gets no larger share without a larger budget or a yes. One more key in the log.

**Options that lost.** Setting nothing aside again until there is room. That counts the classes for what they hold plus 8% of the space, which can itself be more than the old shares,
and a raised queue could then fill at history's cost. Refusing to start, which only a running cluster could judge.

**A hole in the first fix,** found by an independent tester of fixes, a model. The yes deleted the record, and only the governor's next survey wrote it again, up to 40 minutes later.
A share that was raised at a restart in between left 663 of 850 messages. Now the yes writes the answering front's shares, and lowers none.

**With no record,** as after an upgrade from 0.4, the settings were at first taken as they were (`share-raised-at-upgrade`). Now the shares get only what fits beside present history, but never less than a class holds, or a queue's default.
Guessing the defaults lost: it would lower the share of a server that has long run with a larger one.

**Since then** the governor [counts live bytes](../cutting-by-what-is-owned.md), so a raise that fits no longer waits, and [all nodes have a say](one-machines-setting-cut-history.md).

**Test.** `tests/budget/test_raised_shares.py`, and the last in `tests/budget/test_meter.py`.
