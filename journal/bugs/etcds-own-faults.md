# The known faults of etcd 3.4.23

K18, from [etcd-releases](../etcd-releases.md), whose guards had been tested only on stand-ins. **The three faults were tried on real nodes with 3.4.23, and none was reproduced.**

| Fault | What was run | Result |
|---|---|---|
| A paused leader answers from its past | 12 times, on three nodes: the leader's etcd was paused under reads, a write committed through its successor, and reads waited for it to wake | None of the 119 direct reads that were answered was stale, nor any of 7 through Cairn's client |
| A snapshot arrives during a defragmentation | 4 times: a follower was paused for 8,000 writes, and then defragmented again and again as it woke, 102 times in all | All three members had the same rows and revisions. None crashed |
| Messages for an old member ID are accepted | 5 times, on five nodes under writes: the leader was paused until another node had restarted under a new ID, and then woken | All five had the same rows and revisions, and all 2,884 acknowledged writes were read back |

Since that entry, every read is [confirmed by a second member, and each member is audited](a-flipped-bit-in-one-etcd.md). That stands behind the first two guards. The third needs none, as below.

**Not tried.** 3.5.16, which was not to be had on the test machine. These are races, so a miss does not show that they cannot happen.

## Why a message for an old ID loses no write

The old member's process has ended, and its removal has committed, before the new one starts. A member answers in its own name, whoever a message was for. So the old seat is never credited with anything. By kind of message, from reading etcd's Raft library (its present source, not that of 3.4.23):

| For the old ID | At the new member |
|---|---|
| Entries | They are checked against its own log, like any others |
| A snapshot | It is refused unless it lists the new member, and is then a true one |
| A heartbeat | It commits up to what the old member had matched. A leader of an earlier term is ignored. One of a later term has heard nothing from the old member, and says zero. The same leader wrote the new member's log, so the entries are the same, or are missing and etcd stops. It then joins again |
| A request for a vote, or to stand | It is judged by its own log and its own one vote |
| A vote | Its voter gave no other in that term, and took no more from the leader that later seated the new member. So the new member's log is ahead of the one on which it voted |
| Any other answer | It is for a leader of that term, or for a read that the new member never asked for |

A new peer port at each restart was the plan. It would have changed every firewall, and what 0.7.0 expects of a seat's address, for no gain.
