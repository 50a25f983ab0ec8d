# Answering from a front without being stale

**Problem.** Fronts must answer most requests, above all `/sync` and token checks, with no call to a
shard. Yet a logged-out token must fail on every front once the logout is acknowledged, a join must
show in the next `/sync`, and a room key must not be overtaken by the message sent after it.

| Option | Verdict (reasoned, not run) |
|---|---|
| Ask the owner every time | Right, but a call per request, and one per shard for a `/sync` |
| Cache for a few seconds | Fast and wrong |
| Broadcast invalidations to all fronts | Cost grows with the cluster, and a frozen front misses them |
| Push to followers only. An urgent write waits for each follower's acknowledgement or the end of its lease | Right with no call in the steady state |

**Choice.** The last, as one mechanism (`cluster/topics.py`, `cluster/feeds.py`) that tokens,
memberships, to-device messages and room tails all use. A lease covers a whole connection, so its
cost does not grow with the number of keys. Renewals travel on the same ordered connection as
pushes, so a front that wakes from a freeze reads what it missed before it can be trusted again. A
front's lease never outlasts the owner's own, which makes failover safe with no extra step.

**The price.** When a front freezes or dies, urgent writes for the users it follows wait up to
1.5 s. Ordinary messages are not urgent and never wait.

## Ownership without etcd leases

etcd's own leases were the obvious tool. They would have needed a second implementation for the
embedded log. A heartbeat is instead an ordinary guarded write, and a worker is removed by a write
guarded on a heartbeat that someone has watched stand still for the whole timeout. Any worker may do
that, and any may publish the next plan, which is a pure function of the last one, so there is no
coordinator to elect. An observer whose own reads stalled starts its timing afresh. Otherwise each
election in etcd would end with every worker declaring the others dead.
