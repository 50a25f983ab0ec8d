# Anchors that never expired

`python -m sim.promises local --expire` failed with "no anchor expired" in two of four runs of the suite. For an operator, a server at its budget would have refused writes while it held anchors that it was allowed to drop.

**A wrong fix.** From reading alone, we took it for a race in the probe, and moved the probe's cut a minute later, when its redaction had surely been delivered. It failed again.

**How we knew.** Nine runs with logging all passed. But in the three whose outbound logs were counted at the end, 3 or 4 of the 48 shards still held rows for a dead server that an earlier probe had met. So we made the probe create rooms
until one fell on such a shard. The horizon then stopped at event 14, and the cut had kept 15 to 17: the redaction, and two generations behind it. The room's ID is random, so about one run in twelve would fail.

| Cause | Fix |
|---|---|
| A redaction counted as owed while its row was in the shard's outbound log. A server of any other room can hold that log back | `OutboundLog.oldest_event` counts only an event that one of its own recipients may lack |
| Kept bodies were reviewed only by the room's next cut, and a quiet room has none. A delivered redaction, or a join's six hours, stopped the horizon for good | `release_pins` makes the same review before anchors expire |
| The governor took the oldest quarter of the time since the oldest anchor. A room's last compacted events never lose theirs, so one room that fell quiet long ago shielded the later three quarters in all rooms. This one was found by reading, and shown by a test | If a quarter frees nothing, the governor leaves those rooms out and takes the next |

| Runs | Before the fix | After |
|---|---|---|
| The room on any shard | 0 of 9 failed | See [the runs](../runs-under-faults.md) |
| The room on a shard that the dead server held as the probe began | 1 of 2 failed. In the other, no log was held any more at the end | 0 of 3 failed. Each cut kept the redaction, and the governor released it |

**An option that lost.** Each survey could report the oldest anchor that can go, instead of the oldest. That reads every room's kept bodies every few seconds, and would hide the rooms whose bodies are due to be released.

**Cost.** Expiring a room's anchors now reads the parents of its kept bodies, as a cut does, in the background. It was not measured.

**Tests.** `tests/budget/test_freeing_anchors.py`, of which six of nine cases failed first. The probe cuts right after its sends again, so it also depends on the second fix.
If it fails, it now says how far the horizon got, and what the budget's report showed.
