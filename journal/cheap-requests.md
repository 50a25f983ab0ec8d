# What a request costs a front

**Problem.** Fronts took 4 ms an event, and the aim was half. A prototype had gained 8% from callbacks on five routes, which skipped the move's gate,
rate limits and metrics. Requests also waited in two queues, one of which guessed their cost.

Figures are from a 32-core AMD EPYC machine, whose TLS policy put P-384 first. **Half was not reached.**

## Each change by itself

One front and two shard workers on three cores, with `everyday --scale 0.03 --rate 500` for 16 s. The variants ran side by side on a quiet machine,
three times, and these are medians. A front spends spare CPU on sending to peers sooner, which hides part of any gain. The estimate corrects for
that at a guessed 0.2 ms a transaction.

| | Front's µs an event | Transactions sent | Front's gain (estimate) | Shards' µs | Median reply, ms |
|---|---|---|---|---|---|
| Handlers start in the callback that read them (`runtime/eager.py`) | 1,624 | 7,697 | | 1,316 | 14.4 |
| An `asyncio.Task` for each, as before | 1,623 | 7,524 | none | 1,314 | 15.2 |
| A tick of 3 ms | 1,583 | 9,049 | 4% | 1,275 | 17.1 |
| Of 10 ms | 1,562 | 9,179 | 5% | 1,213 | 25.6 |
| Of 25 ms | 1,524 | 9,741 | 10% | 1,174 | 39.8 |
| Debian's Python in place of pyenv's default build | 1,542 | 10,332 | 9% | 1,254 | 12.8 |

- **Having no task saves no CPU.** `asyncio.Task` is written in C, and stepping a coroutine from Python costs as much. So the prototype's gain
  probably came from what it skipped. Eager tasks stay because they measure every step, which the admission queue needs. Each handler is still written once.
- **The tick is off by default** (`processes.tick_ms`). It buys a percent for every 2 ms of every reply, and a saturated loop works in batches anyway.
  It also sends fewer packets, so it may do better between real machines, where it was not tried.
- `scripts/install` now prefers Debian's Python. [A native module](no-native-module.md) was not kept.

## The floor

At 400 events/s `py-spy` gave a front's 1,900 µs an event as below, before `/sync` had its room chunks. No function of Cairn's had 2% to itself.

| Work | Share |
|---|---|
| Ed25519: 7.5% to verify, and 4% to sign | 11% |
| Writing to sockets, the loop with its reads, and TLS records | about 20% |
| HTTP, the queue, the gate, routing and authentication, in Python | about 14% |
| Making `/sync` replies | 15% |
| Parsing events, sending to peers, calls and pushes | the rest |

The first two rows are fixed by the number of signatures and messages, so the floor is about a third of today's cost. Removing all of the third row would
give 14%. What is left to win is in sending fewer messages, and not in making each cheaper.

Every change to fronts together, against 0.3.1 on the same Python: 2,165 µs an event against 2,530, while sending three times as many transactions. That is one run, side by side on a
busy machine, with two fronts at 400/s.

## One admission queue

Lanes share measured time. Two first attempts were wrong.

- **Charging a step when it ends.** A poll's first step is cheap, so one turn started 200 polls before any had been paid for. A request now pays its lane's recent average.
- **With true costs, polls need no surcharge.** They do: a poll that starts later brings more news in one reply, so delaying it saves work. Without it a front answered 70% more polls, and transactions waited longer.

One front, offered 2,400/s for 10 s at scale 0.04. Side by side, medians of three.

| | Delivered/s | Polls answered | Median, ms: a member's send | A transaction | To `/sync` |
|---|---|---|---|---|---|
| The two old queues | 1,339 | 2,482 | 1,840 | 3,189 | 7,026 |
| Measured time alone | 1,321 | 4,366 | 159 | 5,639 | 8,668 |
| **And polls pay up to 8 times** | 1,454 | 1,768 | 104 | 4,177 | 7,240 |
| Up to 32 times | 1,420 | 1,203 | 91 | 3,157 | 8,245 |

Members' sends now have a lane of their own, so they no longer wait behind transactions, which pay for that.

## Local sends

`python -m sim sends`, on 4 cores of a quiet machine with Debian's Python. Three runs of 4 s, each just after one of 0.3.1.

| | Sends/s | µs a send: shard workers | Fronts | The log, in the supervisor |
|---|---|---|---|---|
| 0.3.1 | 3,904, 3,623, 4,143 | 340 | 182 | 71 |
| Now | 4,209, 3,695, 4,682 | 330 | 183 | 86 |

The target of 4,000 is met in two runs of three. At 600 µs a send, four full cores would give 6,700. The rest is waiting for commits, and
48 rooms on 48 shards put about one send in each record.
