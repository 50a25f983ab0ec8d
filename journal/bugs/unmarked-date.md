# A date in compacted history got a wrong event and no compacted answer

`rooms/date_in_compacted_history_unmarked`, found by an independent tester of rooms, a model.

**How it showed.** After one late message with an old date, `/timestamp_to_event` answered for compacted dates with that message, or with the first after the cut. A peer had no reason to ask elsewhere.

**Cause.** The cut was reported only if no held event was dated before the time asked for.

**Fix.** A cut notes the latest date that it drops. The answer is marked whenever a compacted event could be nearer than the one found. A message that was dated over an hour ahead does not count, or one sender could mark every answer.

**Cost.** A row for each room. For dates that compacted history covers, a peer gets the 404 even if a late event that we hold is the nearest.

**Test.** `test_a_late_event_does_not_hide_that_a_date_is_compacted` in `tests/rooms/test_room_dates.py`. It fails without the fix.
