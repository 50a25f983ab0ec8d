# A replaced machine kept its access until its heir had started

**Found by** a tester of the reserve keys, a model.

**How it showed.** After `cairn node replace`, the old machine's admin token worked for as long as nobody started the new one.

**Cause.** A revocation can go on without a node only if it has a reserve key, and a node drew its first when it joined.

**Fix.** `--export` draws one, records it, and writes it beside `secrets/`. The node replaces it once it has joined. It is never listed against the machine that wrote the export, which may still have the file. A new storage node is first awaited for five minutes, since going on without it pauses a cluster of three.

**Options that lost.** A key in the export's `nodes/` would make that directory look as if a node had run there.

**Test.** Two in `tests/operations/test_shutting_out_without_a_node.py`. An older one in `test_removed_machines.py` now copies its directories by hand, to go on testing the wait.

## The waits that were left

A revocation still waited without end for a copy that was made by hand, a node that was leaving, and one that went down after drawing its key. It now waits five minutes for any of them, at level 7 too.

- **A leaving node** draws a key like any other. Its own removal then begins the next revocation.
- **A node with no reserve** is left off the list. It has only what the removed machine may have, so it must be given new files.
- **A node that had drawn a key** might be only paused, and its etcd would wake as a member that lets the old keys in. So everybody draws again, and its reserve is listed in place of that key. A directory that gave the command keeps its key.
- **An heir that is copied by hand** is not locked out: `replace` draws the machine's next key at once, so the copy has it. A new node throws away an admin secret from the middle of a revocation. A front's heir is therefore not awaited at all. I first drew that key on any machine. On the replaced one, its heir would then have had a key listed that the old disk kept.

| Option that lost (reasoned) | Why |
|---|---|
| Ten seconds for all | Each round pauses a cluster with no spare node, and a slow restart would cause a second |
| Drop the silent node's seat in etcd | Its key would still be listed, and its other ports still trust the old ones |
| Never await a front that has not run | A front that is added by hand just before a removal would need its files twice |
| Time the wait in memory alone | `cairn status` would promise a spare node while members rejoin. The outcome is a row of the log, and only the timer starts again if its node dies |

It still waits while half of the storage nodes have never run, since a member that left the log could then not start it again.

**Test.** `tests/operations/test_shutting_out_waits_for_nobody.py`.

## The five minutes went too

A second reader, a model, called that wait a hole by a bound of ours, and `remove` exited with 0 during it. A revocation now goes on without any node that has been silent for ten seconds, and does not wait at all for one that is leaving.
`remove` is refused unless most storage nodes are running, fails if they stop meanwhile, and names each node that was left out.

**Cost.** Replacing one of three storage nodes pauses the log for some seconds, unless the new node starts within ten. Removing several nodes can take a round of new keys for each. A node that was copied by hand and has never run needs its files again. The first and third options in the table above were judged by those costs alone, and not against the access that they leave.
