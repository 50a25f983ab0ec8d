# The status advised giving up nodes that were starting

**Found by** a developer, a model, who read the status's code for the suspected `status-misleads-during-start`, and then showed it on a made-up report.

**How it showed.** With no log and two of five nodes silent, the status said that one's process was running and might be starting. Its next line gave a `cairn node lost` that named both.

**Cause.** The advice for each node left out those that are seen to run. The advice to name several together did not.

**Fix.** It is given only if none of the silent nodes is seen to run. `cairn node lost` itself still says which others to name. It costs nothing.

**The first sighting was no bug.** A test once read the status while a third node was starting, and missed that advice. It is rightly withheld while more than a minority is silent.

**Test.** `tests/node/test_advice_while_nodes_start.py`.
