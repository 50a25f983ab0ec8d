# A slow clock let a late step through a failover

**Found by** the developer of [the fence for late writes](../late-writes-go-by-subject.md), a model, as what it left open.

**How it showed.** A shard's owner was an hour behind. It stored the date of a newer write, and died. Its heir took that write for an old one, and let a given-up request undo it.

**Cause.** Two machines' clocks were compared with no allowance.

**Fix.** Both use the clock that is furthest ahead among the heartbeats that they hear. An owner that finds itself behind adds two seconds for the heartbeat's age, and the heir adds nothing. So any error ends the given-up request.
With clocks in step nothing changes.

| Option | Why it lost |
|---|---|
| The time on which most nodes agree | It ignores errors under a minute, which is longer than clients wait |
| Only time that one machine saw pass | It misses the failover's length, so with right clocks an upgrade would leave behind an alias that was set just before it |

**Cost.** While clocks differ, a given-up request that crosses a failover ends early if its value was written in the two seconds before it.

**Test.** `test_so_it_does_if_the_old_owners_clock_was_behind` in `tests/cluster/test_late_writes.py`.

## The windows that stay

They were `late-write-windows`. The second is closed at level 8, as the last section says.

1. **No node has heard of the hang-up.** A request that a proxy held is, byte for byte, one that its client has just sent. A server that refuses the first refuses the second.
2. **The heir's time is one that the old owner had not heard.** A clock was stepped forward between the write and the late step, or a node with a fast clock was first heard then, or the clocks differ by less than a heartbeat's age and the client waited less still.
   The front knows the request's age, and the old owner knew the write's, each by its own steady clock. To order the two, one needs the time between the old owner's last commit and the heir's start, which neither saw pass.
   Taking it as zero closes this window, and is the second option above. So this one is a choice between two wrong answers, and the one that needs a changing clock is the rarer.

**A second reader,** a model, found the argument about the proxy sound, and the one about a stepped clock no proof. A request's first step could take the shard's position, and a later step be refused if its subject was written since. That is not built.

## No time of day, from level 8

That reader was right that no clock needs to be believed. A write now stores a reading of its owner's *steady* clock, which nobody sets, and each heartbeat carries one. The heir adds the time since it heard a heartbeat, and so knows the least that the old owner's clock says by now, failover included.
The step is made only if the write is thereby proved older than the request.

| Option | Why it lost |
|---|---|
| The shard's position at the request's first step | The later step is usually on another shard, which the first step does not know. Asking every shard would cost each request a round of calls |
| The position that the front last heard | An idle front's is old, so it would end requests that nothing had overtaken |

**Cost.** About 30 bytes in a heartbeat, and 8 in a date. A given-up request that crosses a failover ends early if its value was written just before it, within a heartbeat's time in transit.
If the heir never heard the old owner, as after a cutover, that is any write of the last two to four minutes. Ending early undoes nothing, and the client has had no answer.

**What remains** is the first window alone, given steady clocks that run at the same rate, which leases need too.

**Test.** `test_no_time_of_day_decides_it` in `tests/cluster/test_late_writes.py`.
