# Testing removals, endorsed keys and confirmed guards

The tester was a model, on four cores of a machine whose load fell from 180 to 40.

**Found and fixed.** [A returning node stopped for a silence](../bugs/a-returning-node-stopped-for-a-silence.md). No confirmed write was lost.

| Trial | Outcome |
|---|---|
| Guarded increments by a writer at each of three members of etcd. Each member was paused in turn, then one stuttered, one was killed, and another stuttered | All 1,288 writes that were said to be made were there, and none of the 1,086 that were refused. Of four unknown outcomes, one lacked a witness. The longest gap was 2.0 s |
| The same on two members | 302 made and 151 refused, all truly. Writes stopped during a pause, and resumed within about a second of its end |
| Two nodes under sends: one was restarted, killed and then removed | All 47 messages were kept. The longest send took 8.2 s, across the kill and restart |
| One of three storage nodes was removed during a move, and the cutover followed | The new cluster took the endorsed list. All 66 messages were kept, and the longest send took 5.7 s |
| Three nodes of 0.7.0, of which one was upgraded and one killed. A front was removed, the dead node came back upgraded, and the upgrade was finished | The old secrets opened no port, and every node had endorsements after finalizing. All 118 messages were kept. Two earlier tries failed by the script's fault: it waited for a front that it had not started, and asked the removed one for the status |
| `sim.promises local --nodes 3 --rate 10 --rooms 4 --no-write-off --fault erase-twice`, seed 1 | Passed, with 1,331 events and outages of 8.9 and 8.5 s. 0.7.0 had 15.6 and 19.1 s. Each ran once |

No repeated test failed.

| Test | Runs |
|---|---|
| `test_shutting_out_waits_for_nobody.py` | 7, but 3 for the heir that is copied by hand |
| `test_guards_are_confirmed.py` | 5 |
| `test_endorsed_keys.py`, `test_a_mended_key_file.py` | 10 |
| `test_a_returning_node_waits.py`, `test_no_time_of_day_decides_it`, `test_bad_sectors.py` | 9 |
| `test_removed_machines.py`, and the new test of `test_a_removal_follows_the_server.py` | 1 |

**Only read:** the steady clocks, the backup's rereading and `cairn key adopt`, beyond their own tests.
