# History reads time out in a stampede

K42, first seen with 3,000 servers, and reproduced by a developer, a model. **It is open**, as `heavy-requests`.

`python -m sim scenario stampede --with askers=600 --with per_process=150`, on four cores that other work shared, had 160 reads time out. Sends went on.
It depends on the CPU at hand: of four more runs there, with 1,000 or 2,000 servers, only one had timeouts. So the test put 1,000 and the server on one core.
The askers share that core, so some of the wait is their own.

**Cause.** One worker serves all of a room's history, and a front queued other servers' reads without end. But in two later runs, with 800 and 4,000 servers, no read can have waited its 60 s:
the stampede was over sooner. Those 56 and 2,069 timeouts were of the 10 s that an asker allows for connecting. Whether the askers or the front's handshakes were short of CPU was not told apart.

**Fixed in part.** A read that has no answer after the request's 50 s now leaves its queue, and gets a 429 with a retry time. That serves no more of them, and one that needed 50 to 60 s must now be repeated.
A connection that waits for its handshake cannot be told anything, and a streamed state that has begun is not cut. Serving more is work on speed.

**Lost connections.** One run on an overloaded machine had 9 of 6,400 reads end in a lost connection after about 60 s. That did not recur.
In two runs with a front that logged its closes, it closed none that held a request. With the askers starved of CPU, it closed all 800 of their first connections, which had brought no request in 30 s.
An asker that wakes and writes to such a connection would find it lost, so that is the likely cause, but it is not proved.

**Tests.** `test_a_read_that_outlasts_its_patience_is_told_when_to_retry` in `tests/federation/test_abandoned_reads.py`, `tests/scenarios/test_a_crowd_of_handshakes.py`, and `test_a_stampede_on_one_core.py`, which needs `--all-known-bugs`.

## Slow, but right

| Seen before | Run now, on the same four cores | Result |
|---|---|---|
| A late queue that closes a room of 100,000 took 157 s (K42) | `scenario late`, at its small size. It has five changes of power, and does not close the room | It drained in 5.4 s, to its twin's state. The slow case ended too, so it stays a figure in [Scenarios](../../docs/developers/scenarios.md) |
| Abuse slowed bystanders to 1.3 s on twelve machines (K57) | `scenario abuse`, with three nodes | No wrong answer. The p99 to the reply was 124 ms when calm, 320 under abuse and 1,020 during the copy, so the limit of 250 was missed again. On shared cores that neither proves nor clears it |

## On a core of its own

The askers run at idle priority, so on the server's core they starved, and timed themselves out. `--cores 1` parts them. One run each, on a busy machine:

| Servers | `tls.group` | Reads answered | Longest wait | Ingest p99 |
|---|---|---|---|---|
| 1,000 | The system's | 8,000 of 8,000 | 11.9 s | 99 ms |
| 1,000 | P-256 | 8,000 of 8,000 | 4.0 s | 237 ms |
| 2,000 | The system's | 15,001 of 16,000 | 16.6 s | 114 ms |

So handshakes set the limit before reads do, and letting fronts keep answers would not have raised it. With 3,000 the scenario's set-up failed, as one server's key was not fetched in time. The server was not changed.

**An argument that it is inherent.** Each new connection costs a key exchange and a signature, and its caller waits a fixed time. So for any processor there is a crowd of which some must time out, and a caller with no session cannot be told to wait.
The best is to waste no work on those who have left, to keep other traffic going, and to tell those who are connected when to retry.

A second reader, a model, rejected that argument. It shows that some crowd is too large, and not that this one is: one setting cut the wait to a third, and one worker still serves all of a room's history.
The run with 800 servers on other cores is an easier workload, so it replaces nothing. The expected failure stays unchanged, in `tests/known_bugs/limits/test_history_reads_time_out_in_a_stampede.py`.

## It does not collapse

The scenario's askers can now try again, as real servers do: `--with patience_seconds=300`. With 1,000 of them and the server on one core, once each:

| Askers | Reads answered, of 8,000 | Longest wait | Ingest p99 |
|---|---|---|---|
| Give up at a timeout | 1,978 | 34 s | 4.3 s |
| Try again | 8,000, all rightly | 85 s | 0.22 s |

Other tests ran on the next core, and the difference in ingest was not traced. The timeouts remain, so the bug stays open.
`test_a_stampede_on_one_core.py` was always skipped, as a timeout failed it on shared cores. Its askers now try again, and CI runs it.
