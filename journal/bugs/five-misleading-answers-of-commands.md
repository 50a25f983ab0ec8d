# Five misleading answers of commands

**Found by** an independent tester of the operator's tools, a model.

| How it showed | Cause | Fix |
|---|---|---|
| `node add` recommended 1.52 GB, and then refused it as under 1.6 GB | The search knew only history's needs | It also respects the least budget of a node |
| `restore` printed a traceback on a disk that was full from the start | Only a node's start explained a full disk | So does a restore |
| A removed node's start printed a traceback, and the next asked for the `--name` that it was given | A worker did not catch the refusal | Each gives one line |
| `budget set` did not say that sends stop when uploads alone fill the budget | It looked only at history | Its question says so. A script is still not asked |
| `status` said "No node is running" of a running 0.4 cluster | No answer was taken for no process | It names the nodes that run on this machine, and why they may be silent |

**Cost.** None.

**Left as it is.** A restore whose disk fills halfway ends after a minute with "The cluster did not answer", and does not name the disk.

**Test.** `tests/operations/test_plain_answers.py`. The recommended budget and the worker's traceback were checked only on real clusters, with no test.
