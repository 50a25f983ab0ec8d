# A node that missed a removal took a roster from the removed machine

**Found by** reading, and then reproduced.

**How it showed.** On five nodes, `c` was down while `e` was replaced. `c` started while the others were paused, and wrote the false roster that `e`'s old secrets offered into its `cluster.json`. It would as well have joined a log of `e`'s, and answered its calls.

**Cause.** A starting node believed any one holder of the keys that it knew.

**Fix.** It first waits until most of the storage nodes in its roster accept its keys (`node/witnesses.py`). Until then it starts no log, vault or worker, and answers only calls that describe it. Every node that took part in a removal refuses those keys, so it then comes back by its reserve key.

| Option that lost (reasoned) | Why |
|---|---|
| Take a roster only from a majority | The machine could still offer a false log, or call the node |
| Ask for signatures by the electors' keys | It would also stop a machine that can answer at other nodes' addresses. But emptied disks lose those keys, so an old copy of the list could keep a sound node out for good, and level 7 has none |

**Cost.** One handshake before the workers start. A node that restarts without a majority serves no dashboard or metrics, though `cairn status` works. One whose roster is so old that most of its nodes have left needs `cluster.json` again.

**What stays.** A node that is cut off but never stops goes on trusting the keys that it had. So does one whose majority is made of removed machines, or of addresses that they have taken over.

**Test.** `tests/operations/test_a_returning_node_and_a_removed_machine.py`.
