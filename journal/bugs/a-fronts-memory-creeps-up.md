# A front's memory creeps up

K20, reproduced by a developer, a model. It was listed as `memory-keeps-growing`.

**The run.** Three nodes took `sim run morning --rate 35 --scale 0.01 --budget 1200MB --compact 60s` for 52 minutes, on two busy cores. All 110,230 events were right and delivered. Every cache was held to its least size, so that filling could not pass for a leak.
Every eight minutes each process counted its objects and the entries of its containers.

| Anonymous memory on one node, in MiB | Minute 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|
| Front | 112 | 124 | 131 | 140 | 147 |
| Shard worker | 146 | 153 | 155 | 163 | 162 |
| Supervisor | 43 | 46 | 47 | 48 | 48 |
| etcd | 52 | 53 | 59 | 61 | 63 |
| Ledger | 21 | 22 | 22 | 23 | 23 |

The busiest shard worker went from 157 to 188. From minute 18 to 50 its `malloc` had 4 MiB more in use, and the containers that grew most were caches that were not yet full.

**Cause, for fronts.** From minute 18 on, `malloc` had 48 to 55 MiB in use, and Python's blocks stayed near 690,000. Only the heap grew, by 0.7 MiB a minute. So no object leaks, but free space is scattered between blocks in use, and glibc gives back only the heap's top.
One call of `malloc_trim(0)` from a debugger took a front's heap from 74.5 to 50.7 MiB. It was back at 61 four minutes later. Which allocations scatter it was not found, nor whether that would ever stop.

**Fix.** Each worker calls `malloc_trim(0)` once a minute. The same run was repeated for 45 minutes, with the call left out on one node.

| Anonymous memory just before the call, in MiB | Minute 10 | 20 | 30 | 40 |
|---|---|---|---|---|
| Fronts | 110, 114 | 118, 121 | 118, 121 | 119, 121 |
| The front without it | 111 | 123 | 132 | 139 |
| Shard workers | 118, 130 | 123, 137 | 127, 144 | 132, 148 |
| The shard worker without it | 131 | 145 | 147 | 152 |

So fronts level off. Shard workers had not, and their objects still grew slowly, as they would with caches that are filling. That is suspected, as `shard-memory-not-seen-to-level`.

**Cost.** The call took 1.7 ms of CPU on average, and 4.9 at most. It was not timed on a heap of gigabytes, or under heavy load, where it may also split huge pages.

**A second cause, found by accident.** In the first run with that call, the address guard refused the push gateway, by a mistake in the run's settings. Fronts then grew by 5 MiB a minute, trimmed or not, to 270 MiB. A census found 11,074 failed connections, each in a cycle that held its whole request. The sampling of young objects misses cycles that come in bursts, so they waited for the full collection of every half hour, or for eight million blocks. Any dead server does the same, so this may be what grew on twelve machines.
A failed call now drops its error's frames. Smaller cycles went from the sender's connections, its cancelled windows and failed dials between nodes. A host with several addresses still leaves about 50 objects inside `aiohappyeyeballs`, until that collection.

**New members, rooms and servers.** In a short run with 360 of each, the containers that grew were those of open sessions and connections, or had a bound. The exception is `Typists`, which keeps a small entry for each room that anyone has typed in, until its shard closes.

**A wrong step.** An earlier run counted objects in a forked copy of each process. Forking beside gRPC's threads aborted some copies, and probably is what hung a supervisor after 37 minutes. Its fronts had grown in the same way.

**Test.** `tests/node/test_freed_memory.py` and `tests/node/test_garbage_of_failed_calls.py`.
