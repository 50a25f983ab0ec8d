# A receipt for a stand-in marked later messages as read

**Found by** a tester, a model.

**How it showed.** A mention that was shown after a redaction's stand-in was cleared by a receipt for that stand-in.

**Cause.** Our fix for such receipts gave the stand-in its redaction's position, though it is shown first. Its test expected just that.

**Fix.** Its position is at most that before the timeline's first event.

**Test.** `test_a_receipt_for_a_stand_in_clears_what_is_shown_before_it`.
