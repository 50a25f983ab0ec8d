# Old unread messages were judged by the room's present size

**Found by** the developer of the fix for newer messages, a model.

**How it showed.** A count of 400 fell to 199 when a third member joined.

**Cause.** Members share verdicts through simplified rules, in which conditions on the size were settled by the present one.

**Fix.** They are settled only if they come out alike at every size in the unread stretch.

**Options that lost, and what stays.** Never settling them would make every mentions-only room be judged event by event. Sizes above ten are not stored, so `old-unread-goes-by-todays-size` stays open for those.

**Test.** `tests/client/test_answers_past_limits.py`, `test_old_unread_messages_are_judged_by_the_size_of_their_time_too`.
