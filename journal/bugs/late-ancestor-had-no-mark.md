# An ancestor followed its descendant with no mark

Known bug K22, shown by an independent tester of the known bugs, a model. **Marked, not fixed.**

**How it showed.** Of `first ← withheld ← last`, `last` came across a gap, and then `first`. A sync appended it like any new message.

**Cause.** Until the link comes, [an ancestor and a late fork are the same bytes](../moved-events.md#what-cannot-be-had).

**Change.** A sync puts `coop.kettleworth.late` in the `unsigned` of an event that follows an open gap, and that its depth or date lets lie in one (`Stretch._is_late`). The order is as before, so `late-ancestor` stays open.

**An option that lost.** A `limited` timeline makes stock clients drop what they show, and paging back then gives them the same order.

**Cost.** One more read for each such event. Late forks are marked too. So can be an event in its right place just after the gap, as an independent tester of fixes, a model, saw: the mark goes by date and depth, not by descent.
Clearing it needs proof that the event descends from the event after every open gap, which is a walk through the graph in each sync. `tests/known_bugs/rooms/test_event_in_its_place_is_marked_late.py` shows it.

**Test.** `tests/client/test_late_marks.py`, which fails without the change.
