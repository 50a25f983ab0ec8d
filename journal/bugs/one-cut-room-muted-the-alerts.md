# One room's cut silenced the warnings for all rooms

`outside/one_cut_room_mutes_the_alerts`, found by independent testers, both models.

**How it showed.** After one `cairn compact --room`, or with one `--keep` rule, no alert fired at 99% of the line, and the status said that history was complete for 18 seconds.

**Cause.** The alerts inferred a cut for space from the newest cut of any room, and from the count of all checkpoints.

**Fix.** The governor records when it cuts, and the alerts follow that alone. A room that is cut on purpose remembers how far the cuts of all rooms had got, and the headline figure uses that.
The status and the dashboard count such rooms, and now give the warning before a first cut too.

**Cost.** A cut from an earlier release has no recorded cause, so it counts in the headline. So does one whose shard fails just after it, until that room's next cut. Neither hides the first two alerts.

**Beside it,** `cairn budget room ID` with no option removed the room's rule. It now shows the rule, and `--reset` removes it.

**Test.** `tests/budget/test_warnings_of_cuts.py`, and the last in `test_exemptions.py`.
