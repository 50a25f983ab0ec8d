# The known faults of etcd 3.4.23

K18, from [etcd-releases](../etcd-releases.md), whose guards had been tested only on stand-ins. **The three faults were tried on real nodes with 3.4.23, and none was reproduced.**

| Fault | What was run | Result |
|---|---|---|
| A paused leader answers from its past | 12 times, on three nodes: the leader's etcd was paused under reads, a write committed through its successor, and reads waited for it to wake | None of the 119 direct reads that were answered was stale, nor any of 7 through Cairn's client |
| A snapshot arrives during a defragmentation | 4 times: a follower was paused for 8,000 writes, and then defragmented again and again as it woke, 102 times in all | All three members had the same rows and revisions. None crashed |
| Messages for an old member ID are accepted | 5 times, on five nodes under writes: the leader was paused until another node had restarted under a new ID, and then woken | All five had the same rows and revisions, and all 2,884 acknowledged writes were read back |

Since that entry, every read is [confirmed by a second member, and each member is audited](a-flipped-bit-in-one-etcd.md). That stands behind the first two guards. The third fault still has none of its own.

**Not tried.** 3.5.16, which was not to be had on the test machine. These are races, so a miss does not show that they cannot happen.
