# Scheduling tests by their cost

## The problem

The 2,900 tests of 0.5.0 took 26 minutes on 32 cores. Every test was given four cores, so only eight ran at once, though most use one or less. A long trial could start last. There was no shorter run.

## What was chosen

Every run measures each test's time and CPU, and the next is planned from a checked-in table of those. The [manual](../docs/developers/testing.md) has the rules.

| Option | Verdict |
|---|---|
| Marks such as `quick`, `system` and `soak` | Some 450 files to mark by guess, and the marks go stale. Not built |
| One worker for each core | Thirty clusters starting at once miss their timeouts. Not tried |
| Workers that take cores through lock files | pytest-xdist hands each worker several tests ahead, so the longest would queue behind one another. Not built |
| **A scheduler for pytest-xdist, with a budget of cores** | Chosen. It depends on that library's scheduler class, so a test runs it for real, with a worker that dies |

`--quick` is a budget of time, and not a threshold for each test, so that it stays three minutes as the suite grows. The cost is that two machines run different sets.
The factor of two between a test's use and its share is a guess that keeps the machine about half idle. The CPU of a process whose parent was killed is not counted, so tests that kill nodes seem lighter than they are.

On four cores, `--quick` ran 874 tests in 3 min 9 s. By the table it chooses about 1,800 on 16 cores and 2,000 on 32.
The first 2,062 tests to be measured took 58 minutes of workers' time and 45 of CPU, so they had been given five times the cores that they use.

**A wrong guess.** An unmeasured test is taken to be long, and so is run apart from the rest of its file. With an empty table, every short test then started its file's server again, and 51 tests took about two minutes on four cores.
That is still the right guess for a few new tests. Never delete the table to start afresh.

## Two flakes

| Test | Cause | Fix |
|---|---|---|
| `test_alerts_are_the_same_without_the_bodies_of_joins_and_leaves` | It watches which events a room reads. In any pause, a message that its own joins had posted ran and read those joins. With forced pauses it failed | It counts only its own operation's reads, and passes with the same pauses. Tests now load every feature, so a test no longer differs alone and in the suite |
| `test_readers_get_exact_answers_throughout` | On busy cores its 400 writes ended before any reader had met a compacted event | It goes on until one has, for up to 2,000 writes |

## One set of rigs

The tests of open bugs had 1,891 lines of rigs of their own. Their scripted peer is gone: its last seven tests use the simulator's, which also checks Cairn's signatures.
Four of those were run again on code with their bugs, and showed them. The launcher for network namespaces went too, with all else that no test used.
The 753 lines that remain are in `tests/rigs/`. They include a blocking client, which the simulator lacks.
