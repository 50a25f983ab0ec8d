# A round is sent once, and the exchange counts the answers

**Problem.** On twelve machines a worker spent 3.7 ms on an event at 2,000/s, of which commit rounds took 0.5 and frames 1.0. Each round was eight calls and eight replies in the worker's Python,
and a call, a future and a reply in the Python of eight ledgers. [The exchange](exchange.md) makes those frames cheaper to carry, but not fewer.

**Roofline.** Twelve workers with a round every 16 ms make 750 rounds and 6,000 appends a second. At the least, a round is one write and one read in the worker, about 30 µs,
and each ledger makes one synced write for a cycle, about 0.2 ms. That is under 0.2 cores in all, on top of the exchanges' own ticks.

## What was built

1. **A native intake** (`native/ledger_intake.h`) checks each entry's boot and epoch, and holds it until it is synced. Calls and the exchange's thread use the same one, so a fence has one place to act.
   The files are still format 1. Memory holds an index in place of up to 96 MiB of records, so a fence reads the disk, and a ledger that finds damage draws a new boot.
2. **The exchange copies and counts** (`native/ledger_rounds.h`). The worker sends one message, 3 ms before every second tick, and hears one.

`alternatives/ledgers/rounds_bench.py` ran twelve real nodes with a tick of 8 ms on four crowded cores, and sent 500 rounds a second to eight ledgers. The two ways took turns, four times each.

| | By calls, whose frames use the exchange | Sent once |
|---|---|---|
| The writer's CPU for a round, with making its entries | 202 to 225 µs | 80 to 82 µs |
| All twelve ledgers' processes, with their exchanges | 0.86 to 0.93 cores | 0.54 to 0.57 |
| Median time of a round | 21 to 23 ms | 13 to 14 ms |

There 1% of the rounds went by calls. In a real worker it is one in sixteen. The first step by itself was not meant to save CPU, and was not timed.

The whole server then ran `everyday` at 3,000/s on a 32-core machine: twelve nodes with one shard worker and two fronts each, `--scale 0.05`, a tick of 8 ms, no compaction and stages of 15 s.
Both builds had the exchange and the first step. They took turns, every answer was right, and the limits held. A star marks a run in which the host took the cores away for 20 s or more in all.

| | By calls | Sent once |
|---|---|---|
| All cores | 15.5\*, 14.2, 15.6\* | 12.3, 13.1\*, 12.0 |
| Ledgers and exchanges | 2.97, 3.00, 3.17 | 1.40, 1.53, 1.36 |
| Shard workers | 4.56, 4.07, 4.50 | 3.76, 4.08, 3.68 |
| Reply p50, ms | 66, 61, 68 | 55, 60, 51 |
| Reply p99, ms | 232, 223, 237 | 190, 242, 160 |

Like for like, that is about two cores.

## Designs that lost

**A ledger wholly in C.** The plan had the files, the index and the sync thread there too. But what costs is the work for each *round*. Writing a file happens once in a cycle, and releasing once a second,
so those stay in Python, on a thread that the intake wakes. That leaves the handling of errors and reused files where the tests can make `os.write` fail.

**News of failures.** In [the prototype](alternatives/ledgers/prototype.patch) the exchange timed each ledger, and reported the late and the refusing. It would also have had to report the slow and the crowded, and its own restarts.
Instead it reports only success. Silence means that the round is sent again by calls, and four rounds a second go by calls anyway, so all of the old judging of ledgers works unchanged.
The price is 0.2 s for a round that the exchange loses, and that a slow ledger is now replaced after about 12 s, where it was 1 s. A silent one takes 0.25 s longer.

**Ensembles of all nodes.** They weaken no promise: after a power cut `is_enough` then asks for all but one of twelve, which is what the log asks. But each ledger would write and hold half as much again
under the same limit, and every failure would change every shard's ensemble, where now it changes two in three. Seven of eight already passes over one slow machine. Not built beyond the prototype.

**Rounds of 32 ms** had raised the reply's p99 from 145 ms to 221, for no clear gain. **Running a round's calls together,** just before its cut, had saved about 7%, which was near the noise.
It holds up reads too, and must fit a cycle's work into the 3 ms between a delivery and the cut. Neither was tried again.

## A wrong guess

It seemed that a lost copy could do no harm, as a round lands only on a true majority. But a change of ensemble relied on this: a ledger that has never failed a call has everything, so an empty call vouches for it.
Once the exchange may lose a copy unnoticed, a ledger with a gap would count towards the new majority. By our reading the prototype has that fault for a second after each loss. Planted here, the exhaustive search finds it with three nodes.
Sending every ledger all of a shard's records again would cost most at a failover, which is the worst time. So each is asked where its first gap is (`cluster.held_through`).

## How it is checked

- The [exhaustive search](../tests/cluster/ledger_search/) runs the real C, with copies that arrive in any order or never. It has six such scenarios, and must find four planted faults.
- The deterministic simulation loses, repeats and delays the messages, beside its crashes, partitions and old disks.
- Three fuzzers and a model of the intake run in CI, also under the address and undefined-behaviour sanitizers.
- The promise checker ran five ticking nodes. It passed with `kill-all`, `roll-back`, `pause-holders` and `processes`. With `power-all`, `full-disks` and `power-minority` it ran twice.
  The first run shared its four cores with other clusters, and had a p99 of 29 s before its first fault. It lost nothing, but broke `answers` with an outage of 62.7 s, against a limit of 62.
  The second, with our other tests stopped, passed with outages of 22 to 25 s.
