# Sharing a port among fronts

**Problem.** Under `cairn up`, two ports must answer while a minority of nodes is dead or frozen. And
connections must spread evenly, because a long poll stays on its front for as long as it is open.

| Option | A frozen node | 2,048 connections over four fronts |
|---|---|---|
| A proxy in front | Needs health checks, and copies every byte (reasoned) | |
| A `SO_REUSEPORT` socket for each front | The kernel keeps dealing it connections, which hang (reasoned) | |
| One socket, from which every front accepts | Passed over | Busiest front 614 to 1,351, idlest 48 to 392, in nine trials |
| A `SO_REUSEPORT` socket for each front of one node, and every node accepts from them all | Passed over | Busiest 519 to 553, idlest 476 to 508, in six trials |

The single socket came first (last in commit 848bead). We expected the race to accept to favour idle
fronts. In fact the front that wakes first takes a whole burst. The last row replaced it. Between
nodes on one machine it is still a race, so measurements of such a cluster should use each node's
own ports. The price: while one front restarts, its share of new connections waits for it.

## ASGI, not RSGI

Granian's own interface, RSGI, was a little faster in the trial of libraries, and we built on it. It
gives only a decoded path. Federation signs the path as it was sent, and a state key may hold `%2F`,
so every signed request with an escaped path failed. The router's tests had passed, since they gave
it raw paths themselves; one now goes through a socket.

| Interface | Thousand `/versions` requests for each CPU-second of the fronts |
|---|---|
| RSGI (commit 848bead) | 10.0, 13.5 |
| ASGI | 10.3, 12.2 |

The runs alternated, with 256 connections for 5 s, on a 32-core machine with a load average near 90.
At that noise it is a tie. Granian has since gone altogether (9665f1c): it handed each request between
threads, and fronts now [parse HTTP on their own event loop](cheaper-fronts.md#the-http-server).
