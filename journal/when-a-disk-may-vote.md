# When a disk may vote

**Problem.** Raft trusts each member's disk. With three voters: write while C is down, stop A and B,
roll B's disk back, start B and C. They elect a leader that lacks the write. A node cannot tell that
its own disk is old, since every marker that it could check was rolled back with it.

We confirmed that this reaches users by patching the supervisor to start etcd from whatever disk it
finds, and running the schedule in `tests/node/test_node_old_disks.py`. B and C reported ready,
acknowledged account data was gone, and A could not rejoin.

| Option | Verdict |
|---|---|
| Start etcd as it is | Run: loses the write |
| A counter of starts, kept by the other nodes | Reasoned: misses a copy taken since the last start, which is the usual backup |
| Always rebuild the membership from the best log with `--force-new-cluster` | Reasoned: one path, but every restart of the cluster would edit etcd's files and copy the log N − 1 times in turn |
| Rejoin as a learner if there is a leader. If not, compare logs and start only a set in which no shorter log can win | Chosen, with the rebuild as its fallback |

The rule is the pure function `node/etcd/recovery.decide`. The first idea was to start a bare quorum
that includes the best log. Asking instead whether any shorter log could gather a quorum is as safe,
and lets every node with a full log start at once.

**What the first design missed.** The quota showed in a test, and the rest by reasoning.

- *A stopped member cannot be asked how far its log goes*, and a running one reports only what it
  knows to be committed. So we read etcd's write-ahead files, checksums included, as a torn tail
  would otherwise pass for the best log.
- *A quorum of usable disks may not exist.* While one of 2k + 1 nodes is between seats there are 2k
  voters, and losing k of them, a minority of the nodes, leaves none. That needs the rebuild.
  `--force-new-cluster` drops entries that the member does not know to be committed, so we first
  append a record that commits them all. Writes stay barred until the voters are numerous again.
- *etcd's quota cannot bar our writes.* Version 3.4 counts nothing for nested transactions: under a
  flood that ignored the crowding signal, the database reached 1.27 GB with a quota of 128 MB. The
  bar is the corruption alarm, and the only bound on the log's size is that writers hold back.
- *Two safe plans can add up to an unsafe one*, if two nodes each start as the one extra member. So
  every node whose word a plan rests on promises, for a time, to back no other.
- *A joiner can die between giving up its seat and taking a new one.* The next joiner then hands its
  old seat to the dead one instead of removing it, so the voters never fall below N − 1.
- *A learner never notices that its leader has gone*, so its word that there is one is ignored.

Random faults on twelve nodes found two more. A new member of etcd often waits out a 7 s timeout
before it opens its port, which held up every joiner behind it, so its progress is now read from its
files. And a snapshot that overtook a trim left a hole in a shard's list of segments, after which no
worker could restore that shard (`tests/node/test_node_trim_race.py`).

**Measured**, on one shared 32-core machine with a load average of 50 or more. The random faults came
from a script that is not in the repository.

| Trial | Result |
|---|---|
| 34 rounds on 3, 4 and 5 nodes under writes: erase or roll back a largest minority, kill up to all the others, then kill or pause more while they rejoin | All 14,246 acknowledged writes present. Healthy 2 to 34 s after the last fault |
| The same after the two fixes: 7 rounds on 12 nodes and 10 on 3 | All 8,590 present. Healthy 4 to 19 s after the last fault |
| One node of an idle three rejoins as a learner | 0.2 s from admission to voting |
| 440 MB of commits through the log at the smallest budget | The log's directory peaked at 279 MB |

etcd deletes released write-ahead files only every 30 s, so the supervisor does it every second.
Their size, 64 MB, is not a setting, and it fixes the smallest budget of a cluster.

**Since then.** [A late removal](bugs/a-late-removal-emptied-two-seats.md) can no longer empty a second seat,
and [a joining node](bugs/a-joining-node-counted-as-a-lost-disk.md) no longer counts as a lost disk.
With no leader, old disks no longer start at all: see [generations](generations-of-the-log.md).
