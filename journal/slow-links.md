# A link that carries heartbeats and little else

**Problem.** Failover knew only silence. With two of twelve nodes sending at 1 Mbit/s, their workers were removed now and then,
rejoined, were given shards again, and stalled them again. We had recorded that as a stall of their own rooms. Choosing the victims on
purpose showed worse: with etcd's leader among them **every** room stopped for as long as the fault lasted, since its heartbeats
prevented an election.

## Who judges, and by what

| Option | Trouble |
|---|---|
| Each worker publishes how long its heartbeat took (reasoned) | A slow leader makes every heartbeat slow, and then nothing can be published or compared |
| Fronts report slow owners (reasoned) | A busy room looks the same, and moving it only makes it colder |
| The kernel's round-trip estimate (reasoned) | Linux only, and stale on an idle connection |
| **Supervisors time calls to each other, and each reply holds the peer's own median** | Two small calls a second to each peer |

The last needs no log (`cluster/links.py`). Three details came from walking through faults before running them:

- A peer that does not answer is left out. Counted as slow, it would make all twelve nodes blame themselves in a partition of six
  from six, and the first to recover would be given every shard.
- The supervisor also calls itself, and must be four times slower than that too. The scribe is the busiest supervisor, and would otherwise hand the lead round an overloaded cluster.
- A narrow link is quick again as soon as its load has gone. So a blamed node must pass a trial with real bytes.

## What the node then does

Twelve nodes in network namespaces on six shared cores, about 70 events/s, and 25 s at 1 Mbit/s with 300 ms of queue. Other work
shared the machine. Each figure is one run, and the last row has one before and one after the fixes below. It is the longest that any of 24 rooms went without an acknowledged send.

| | Two followers | The leader and a follower | The leader alone |
|---|---|---|---|
| Before | 12.2 s | 30.7 s | |
| Drain the workers, and ask etcd to move its leader | 7.4 s | 22.1 s | |
| **Fall silent, and pause etcd** | 7.5 s, then 3.6 s | 5.0 s, then 11.4 s | 11.1 s, then 10.4 s |

**Both polite ways needed the link.** A drain is a heartbeat, a word to every front and a commit for each shard, and took up to 3.8 s
after the plan had changed. etcd's `MoveLeader` first brings the heir up to date, and gives up after a second: the lead moved only after eleven tries and
13 s. Silence needs no link, and the lease already makes it safe. The owner serves until its lease ends, so a false alarm costs little more than a move.
The rejected code was a few lines, and was not kept.

**Paused, not killed.** A killed member must copy the log again before it votes. A paused one has lost nothing.

**What is left.** The kernel goes on sending what etcd had written before the pause, and each piece that arrives puts off
the election. We take that to be why the leader's figure varies so much. It is bounded by the sockets' buffers, and no longer by the fault.

## What we got wrong

- **The worker fell silent only while its lease ran.** On a slow link heartbeats land but their replies come late, so it believed that its lease had
  ended long ago, and skipped the silence. It is now counted from the verdict.
- **Each supervisor subtracted its own delay before it told the others.** With twelve nodes on one core they all reported about nothing, and so
  each found itself four times slower than the rest. They now report the whole round trip.
- **Any peer that answered counted as a vote.** With the third node of three still joining, pausing the leader would have turned a slow log into none.
