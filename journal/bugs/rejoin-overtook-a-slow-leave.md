# A rejoin of a restricted room overtook its slow leave

**Found by** an independent tester of fixes, a model: `rejoin_overtakes_slow_leave` and `rejoin_before_synapse_judges_leave`. **Fixed** for a slow leave in 0.5.0, and for a lost one in 0.6.0.

**How it showed.** A member left and rejoined at once, and the room's server took over 5 s to get or to judge the leave. The join got a 403 if another member of ours was in the room, and otherwise a 502.

**Cause.** That server still saw a member, so its template named no authoriser. After 5 s we sent the join anyway, and then refused it ourselves.

**Fix.** After those 5 s, a template with no authoriser that cites the user's old join and restricted join rules gets a 429, and the next server is tried. That lasts for a minute after the leave, and beyond it while we owe that server events of the room.

**Option that lost.** A 429 for as long as the template is stale. A leave that was acknowledged and lost would then bar a join that can succeed: with a scripted server and no other member of ours, the first try after the minute got a 502 and the second a 200.

**Cost.** A join after a lost leave is put off for that minute.

**What stays.** If the leave is lost or takes over a minute to judge, the old errors return. With another member of ours in the room, the 403 lasts for as long as that server lacks the leave. Sending the leave again was not tried.

**Tests.** `test_a_rejoin_of_a_restricted_room_is_put_off_until_the_leave_is_judged` in `tests/federation/test_joining_again.py`, which was seen to fail without the fix, and `tests/rooms/test_join_ahead_of_its_leave.py`. The expected failure is `tests/known_bugs/federation/test_lost_leave_bars_a_rejoin.py`.

## Since 0.6.0

The mechanism above and its expected failures gave way to [one row for each handshake](../one-row-for-handshakes.md), with tests in `tests/membership/`. After 10 s such a rejoin sends a new leave by `send_leave`, which is judged at once, and asks for a new template. The test is `test_a_rejoin_of_a_restricted_room_repeats_a_leave_that_was_lost`.
