# A repeated kick or unban got a 403

**Found by** an independent tester, a model: `record/repeated_kick_refused`.

**How it showed.** After a lost reply, the repeat was told that the member was not in the room.

**Cause.** The target's membership was checked before the request could be seen as a repeat.

**Fix.** It succeeds if the target's event has this sender and content, and replaced a membership that the request applies to. That last part tells a kick from an unban.

**Cost.** None.

**Test.** `tests/actions/test_repeats_and_refusals.py`.
