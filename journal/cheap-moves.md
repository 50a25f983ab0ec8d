# Cheap moves

**Problem.** With twelve nodes moving to twelve at 500/s on one busy machine, `cairn move start` neither ended nor was refused. Seven to seven at 400/s on four cores did the same, and was profiled.

| Finding | Change |
|---|---|
| An owner forgot a record 1.5 s after it could be archived. A slower round read it from the vault, or found only a newer snapshot, loaded that and verified the shard again. So lateness made work | Owners keep up to 8 MiB of records for a reader, in memory |
| Each shard read two members of the old log in every round, even when idle | It asks only the owner |
| The new cluster copied every segment and snapshot, though its own log had the same records | It takes up a manifest once a minute, or when its log needs room |
| Verifying read the new log once for each page, and got one page a round from a starved owner | It uses the records at hand, and a call is limited by CPU time |
| Each claim of space could have every node walk its disk, four times a second | Every 3 s while there is ample room |
| A waiting command spent half of its time asking for the status, which surveys every shard | A fifth |
| A cutover sent all the old cluster's records through etcd at once, for a minute, even if it was then refused. After 4 s every front also polled the new cluster | Only once the new cluster is ready. The fronts together ask as often as one |
| A shard that was rebuilt again and again counted its pages again, which passed for progress | Only its best pass counts, so the command gives up |
| The copy gave way only by its rate in bytes, which small blobs never reach | While calls in the old cluster are late, it rests four times as long as it works |

These were not measured apart.

**Options that lost,** all reasoned. A lower CPU priority for the standby: an unprivileged process cannot raise it again at the handover. Stopping the copy while requests are late: an overloaded cluster could then never move to a larger one.
Having owners push records: a worker's calls in one round already share a frame, and a pull needs no flow control.
