# Pushers sleep through news that does not concern them

**The problem.** Each pusher syncs for its member, and any news in one of its rooms started a round. One reaction a second
in a room of 20,000 members with pushers took 1.25 cores, and pushed nothing.

**The choice.** After a round, a pusher joins a group in each of its rooms, by its rules there and by whether it has anything unread.
The front judges each chunk once for each group (`services/push/sleepers.py`). It wakes the groups that are notified, the members who are
named or who spoke or read, and after a redaction the groups with something unread. A cut or a lost feed wakes everyone.
Rounds still decide what is pushed, so waking too many is harmless. That is why ignore lists do not split groups. Nothing new is stored.

Cores that the server used, with one reaction a second. Old and new ran side by side, three times, on a heavily loaded machine.
With no reactions both used 0.04 to 0.07.

| Members with a pusher | Before | After | Median push in another room, before | After |
|---|---|---|---|---|
| 1,000 | 0.25, 0.21, 0.25 | 0.04, 0.04, 0.06 | 0.09 to 0.49 s | 0.04 to 0.06 s |
| 4,000 | 0.36, 0.32, 0.47 | 0.04, 0.04, 0.06 | 0.60 to 0.89 s | 0.03 to 0.04 s |

**What lost, on paper.**

- Only leaving a pusher unwoken. Its token falls behind, so unmuting a room would push what was said while it was muted, and after
  30 s every pusher would have to ask the shard. So a pusher notes how far it slept, and in which era, in case of a rollback.
- Falling asleep after the second of rest between rounds. With one event a second, it never would.
- Judging on the shard. It would have to know every member's rules, and keep them through a failover.

**What it costs.** Falling asleep and waking go through all of a member's rooms. In one process, with no gateway, a message that notifies took
0.78 to 1.00 ms of CPU a pusher without sleep and 0.69 to 0.99 with it, for members of 2 rooms. For members of 100 it was 1.20 to 1.39 and 1.51 to 1.56.
A room has up to 64 groups on a front, so where thousands have keywords of their own, most of those still judge each event themselves.
