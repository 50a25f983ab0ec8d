# A ledger process, rounds in phase, and a shorter call

**Problem.** On twelve machines [most of a worker's cost is fixed](where-a-reply-waits.md), and supervisors took 3.4 cores, nearly all for ledgers. Each append woke a supervisor,
started a task there, and waited for a sync that few others shared. The ledger also shared its loop and the GIL with the vault and etcd's client.

## What changed

| Change | Why it saves | What it costs |
|---|---|---|
| The ledger has its own process, and an append has no task | It can sleep through the wait for a sync, and then read all appends in one pass. Nothing else stalls it | 33 MB and a port on each storage node, and one more program to start |
| Busy workers start rounds by the wall clock, on a period of 3 ms for each ledger or half of that. A ledger waits an eighth of the period | One wake-up and one sync serve all of a ledger's writers | Up to 3 ms at the ledger on twelve nodes. The saving needs clocks that agree to about 2 ms |
| A timer sends a round, and its last answer lands it | Two passes of the loop fewer each way, and no task, or future for each link | |
| A batch with no writes sleeps until the round before it lands | The committer used to spin on `sleep(0)` for that whole round, which also raised the measured load and so every hold | |
| A read that is one whole frame skips the buffer. A held call that meets no queue is counted only if it suspends. What a worker knows of a caller lies on the connection | Fewer Python functions | |
| A worker's lease tells each front its beat. The front's hints wait for the next one, and so mostly leave with a call | The receiver pays for a frame, however idle the sender is | Typing and presence reach a busy worker up to 0.2 s later |

## Figures

Twelve nodes on four cores with their clocks slowed six times, `everyday` at 1,500/s and `--scale 0.01`, with no compaction. Six seconds were counted, and every answer was right.
Slowed clocks make the latencies a rough guide only. The machine was shared.

| One run each | Before | With the first three changes |
|---|---|---|
| Cores of supervisors and ledgers | 2.76 | 0.74 + 0.88 |
| Their wake-ups a second | 14,790 | 9,250 |
| Cores of workers | 4.34 | 3.30 |
| Cores of fronts | 4.96 | 4.36 |
| Reply p50 / p99, ms | 30 / 190 | 25 / 76 |

The first run was being profiled, and the second build had unrelated changes too. Fronts fell by 12% though these changes hardly touch them, so perhaps half of the workers' fall is not theirs.
The end of the spin and the fronts' beat were not measured.

For the ledger alone, eight writers each appended 4 kB every 24 ms, over Unix sockets and with real syncs. The three builds took turns, three times each.

| | CPU for an append, µs | Syncs in a period | Wake-ups in a period |
|---|---|---|---|
| A task for each append | 389 to 411 | 5.6 to 6.7 | 48 to 64 |
| No task | 379 to 413 | 5.7 to 7.4 | 53 to 65 |
| And in phase, to within 2 ms | 146 to 157 | 1.0 | 9 to 10 |

**So the whole saving is the phase, with its sleep.** The separate process saves no CPU by itself: it is what allows that sleep.

For the call alone, a front and a worker ran in one process, in turn, three times each.

| | Before | After |
|---|---|---|
| Python calls for a held operation that does nothing, at both ends | 74 | 56 |
| Its CPU, warm, in µs | 104 to 107 | 63 to 75 |
| Python calls for a small command, with its commit to an embedded log | 259 | 236 |

By estimate, the floor for a ledger is about 14 µs a frame each way and 200 µs a sync, or 0.2 cores for all twelve. So ledgers still take about four times their floor.

## When only one of the two processes fails

Fences go through the supervisor. A takeover waits for the ledger of every node that has heartbeats, and the supervisor is the one process that can say that this ledger is down.

| Fault | Effect | Why no rule breaks |
|---|---|---|
| The ledger dies, or freezes and is killed | It starts again with a new boot | That is a node's restart, as far as ensembles can tell |
| It cannot start | The supervisor answers a fence with "no ledger", [once a start has failed or after 10 s](bugs/a-restarting-ledger-went-unheard.md) | It then counts as silent, and `is_enough` decides as before |
| The supervisor dies | The kernel kills the ledger. The next ledger binds its port before it reads a file | Two ledgers never share the files |
| The supervisor freezes | The ledger takes appends but hears no fence. It takes no new writer after 10 s, and refuses all once it is full | That is a partition. Too few are left unfenced for an old owner to commit |
| A forced start cannot reach the ledger to draw a boot | The supervisor kills it | The next one has a new boot |

## Spacing rounds by the machine's load lost

Appends and their replies are over half of all frames on twelve machines, and most of a round's cost falls outside the worker whose load spaces it.
So [a patch](alternatives/rounds_by_machine_load.patch) made the spacing rise four times as steeply on a half-busy machine, and doubled the period to 48 ms on one over 88% busy.

These are traced runs of `everyday` at 2,000/s on the same twelve 4-core machines, in this order. The first stage took 40 s. The builds also differed by some unrelated commits.

| One run each | Without | With | Without |
|---|---|---|---|
| Appends a second | 9,659 | 7,665 | 9,247 |
| Thousands of packets a second | 178 | 169 | 176 |
| Busy cores | 29.0 | 27.6 | 27.9 |
| Reply p50 / p99, ms | 53 / 259 | 53 / 394 | 49 / 251 |
| Five killed: appends a second, from 30 to 60 s later | | 3,547 | 4,266 |
| Busy cores | | 22.4 | 22.8 |
| Reply p50 / p99, ms | | 136 / 9,872 | 105 / 14,727 |

**A fifth fewer appends gave only a twentieth fewer packets.** The saving in cores is about the difference between the two runs without it, and the steady p99 was worse.
After the deaths the median was worse and the p99 better, but that p99 varies by seconds between runs. It was not tried at 5,000/s.

The version in that trial applied to clusters of any size. On three local nodes with busy cores, a client that sent back to back fell from 138, 146 and 132 messages a second to 103, 94 and 99, in alternate runs.
The patch therefore exempts three ledgers, which was not measured again.

## What was not built

These were judged by profile, and not tried.

- **Frames in C.** msgspec already parses and encodes them, and the framing left in Python is about 5% of a worker. Most of a frame's cost is TLS and the system call.
- **A native thread for socket writes.** On real machines a worker's whole time in the kernel is 0.10 to 0.12 of a core, reads and the engine included. A thread could move perhaps half of it, and would add wake-ups.
- **Syncing on the ledger's loop.** It would save two wake-ups a sync, but a ledger whose disk hangs could then answer no fence.
- **A double period for a full worker.** Compaction also makes a worker look full, and a server with one transaction in flight would be slowed.
- **A fixed number of pushes a second.** A worker still sends each front up to five. With 168 fronts, 150 frames a second would mean a beat of over a second, which is the whole limit for `/sync`.

## Wrong guesses

- That a task was much of an append's cost. Removing it changed nothing that we could measure.
- That every round of a busy worker should wait for its phase. A chain of commits would then lose half a period at each step, so a round that follows a lull starts at once.
- That slowed clocks could show where bare acknowledgements come from. The kernel's timers keep real time, so nearly every frame gets one there.

## A second reading

A second reader, a model, checked the table of failures and the changed tests. The tests are as strict as before. [Three bugs](bugs/a-restarting-ledger-went-unheard.md) were found and fixed.

Before those fixes, every promise held on five nodes with `--hosts`, seed 7341, on overloaded cores: through power cuts, old, full and stalled disks, clock jumps and a partition.
A cluster of 0.5.0 that was killed under load, with 1.1 MB in each ledger, opened with all 168 acknowledged writes.
