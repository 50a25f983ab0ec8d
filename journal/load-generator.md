# A load generator that checks every answer and does not become the bottleneck

## The problem

At 10,000 events/s, `everyday` means 200,000 deliveries to `/sync` and 50,000 to remote servers every
second. That takes many processes on several machines. Yet each remote event needs valid parents, some of
which the server under test signs during the run, and every delivery has to be checked against what was
sent.

## Who builds a room's graph

These options were reasoned about; only the last was built.

| Option | Why not |
|---|---|
| Sign all remote traffic beforehand | It could never cite a local event. Every room would keep two tips for the whole run, and the server would resolve an ever longer fork for each event. That measures another workload |
| One independent world per process | No room could reach 2,000 of 3,000 servers, and results would depend on the number of processes |
| Share each room's tips between processes | A message per event between load machines, on the timed path |
| **Cells** | Chosen. A room's speakers and senders all belong to one cell, and so to one process. Its listeners come from anywhere |

A remote event is built as its transaction leaves, on the events that the server has confirmed. Forks
therefore come from real concurrency, and grow when the server is slow. With one Cairn node under `bulk`,
2% of events merged a fork at 1,000/s and 8% at 3,000/s, and the server's CPU per event went from 1.2 to
2.2 ms. Pre-signed traffic would have hidden that. At 1,000/s the generator spent 200 µs an event, for
building, signing, sending, reading back and checking. The machine was oversubscribed in these runs.

The price of cells is that at most eight servers speak in one room, and one room's traffic comes from one
process.

## Checking without a shared log

Recording every delivery and joining the logs afterwards is 60 million rows for five minutes at the aim.
Instead each event carries its number, due time and parents, so the receiver checks order and duplicates
and takes the latency on the spot. It keeps one byte per delivery. Parties with identical records are
reported once, so a correct run's result file grows with the events and not with the fan-out.

## HTTP

CPU per request with a 900-byte body each way, over TLS with keep-alive, on uvloop, 32 at a time. Three
runs of 2 s on a shared 32-core AMD EPYC virtual machine:

| | Client, µs | Server, µs |
|---|---|---|
| aiohttp 3.14 | 222, 256, 244 | 153, 174, 161 |
| httptools on a bare protocol | 40, 47, 46 | 39, 45, 44 |

At 250,000 requests a second that is 11 cores against about 55, which justified 300 lines of plumbing. In
a lightly loaded run the generator spends far more, about 240 µs a request with its checks.
The largest item in its profile is the socket write, at 30%.

## What we got wrong

- **The largest rooms cannot be the busiest.** With Zipf traffic the first room has a tenth of all events.
  If it has 2,000 servers, mean fan-out is 200, not 20. The forty large rooms now sit in the middle of the
  ranking, and the other rooms' sizes are solved for a mean of 20.
- **Scripted servers joined with `omit_members` and then served that state as whole.** An overloaded
  Synapse discarded its backlog, asked for `/state_ids` across the gap, believed the answer, and dropped
  its own members from the room. A partial state is now never served.
- **Every account opened its own TLS connection.** At full scale each load process had burnt 56 s of CPU
  on its 10,000 accounts, about 5 ms each. Offline members now share connections.
- **We expected Synapse to hold the limits at some low rate.** It missed them at 1 event/s over 30 s, in
  every configuration on PostgreSQL that we tried. The comparison has to use the rate that it sustains, and its CPU per event.
- **An unpinned Synapse is an unfair baseline.** With 13 workers, at 8 events/s and a 0.5 s pause between
  syncs, p99 to `/sync` was 4.8 s unpinned and 2.6 s with each process on one core. The machine's other
  load differed between the two runs, so the gain is approximate.
