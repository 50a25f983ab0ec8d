# History reads time out in a stampede

K42, first seen with 3,000 servers, and reproduced by a developer, a model. **It is open.**

`python -m sim scenario stampede --with askers=600 --with per_process=150`, on four cores that other work shared, had 160 reads time out. Sends went on.
It depends on the CPU at hand: of four more runs there, with 1,000 or 2,000 servers, only one had timeouts. So the test puts 1,000 and the server on one core.
The askers share that core, so some of the wait is their own.

**Cause.** One worker serves all of a room's history, and a front queues other servers' reads without refusing any. Past what it can serve in their patience, they time out.
A 429 would tell them sooner, but would serve no more of them. Serving more is work on speed, so nothing was changed.

**Test.** `tests/known_bugs/limits/test_history_reads_time_out_in_a_stampede.py`.

## Slow, but right

| Seen before | Run now, on the same four cores | Result |
|---|---|---|
| A late queue that closes a room of 100,000 took 157 s (K42) | `scenario late`, at its small size. It has five changes of power, and does not close the room | It drained in 5.4 s, to its twin's state. The slow case ended too, so it stays a figure in [Scenarios](../../docs/developers/scenarios.md) |
| Abuse slowed bystanders to 1.3 s on twelve machines (K57) | `scenario abuse`, with three nodes | No wrong answer. The p99 to the reply was 124 ms when calm, 320 under abuse and 1,020 during the copy, so the limit of 250 was missed again. On shared cores that neither proves nor clears it |
