# A hung etcd counted as voting

**Found by** an independent storage tester, a model: `storage/hung_etcd_counts_as_voting`.

**How it showed.** With one etcd stopped by a signal, status said healthy and `can_lose: 1`. The next restart of another node stopped the cluster.

**Cause.** "Voting" meant only that the process existed.

**Fix.** Each second the supervisor makes a linearizable read on its member (`node/etcd/pulse.py`). After two failures it reports no vote, which also covers a member that is cut off or far behind.
After five silent probes it kills etcd and rejoins. A deliberate pause and a defragmentation are not counted, and a node with a slow link need only answer.

A silent member still testifies that it never stopped, as it may wake and vote. It is killed only if the others have a leader or every node answers, since otherwise the log would have to wait for the dead.

**Cost.** One read a second on each node. The survivors of a lost majority now show as not voting.

**Test.** `test_a_hung_etcd_is_named_and_then_started_again` in `tests/node/test_node_steps_aside.py` fails without the restart.
It passed without the change to `is_voting`, as a restarting member is not voting either. The test after it in that file fails without that.
