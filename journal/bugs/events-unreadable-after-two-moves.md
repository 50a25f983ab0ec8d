# Acknowledged events were unreadable after two moves

K11, seen once in the project's [runs under faults](../runs-under-faults.md). **It was tried again, and not reproduced.**

Seed 35 had left 77 events of one room unreadable. All descended from a soft-failed topic. The likely cause, that it was not stored for want of space, was fixed in 2879bdb, with
`test_a_soft_failed_state_event_holds_up_no_child` in `tests/federation/test_inbox_trays.py`. The disks of that run were gone, so the cause was never proved.

**What was run.** `python -m sim.promises local --seed 35 --nodes 3 --engine sqlite --press --hosts --draw 2`, on 4 or 6 cores of a machine that was overloaded with other work. It has two moves, one with pauses and one with a storm of kills.

| Commit | Events | The governor's cuts | Verdict |
|---|---|---|---|
| 2836247 | 19,613 | 31 | Passed |
| 8d810c9 | 23,684 | 27 | Passed |
| 0c02432 | 20,853 | 33 | Every event was readable. `state` failed in one room, through [a race in the checker](trial-withdrew-a-key.md) |
| ab9e3bc | 14,915 | 30 | Passed |

Each took under eight minutes, where the moves of the failed run took 14, so none was as starved. A seed does not fix the interleaving.
