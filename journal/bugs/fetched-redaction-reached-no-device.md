# A device kept a fetched message whose redaction a later scrollback brought

**Fixed.** Found by a tester, a model.

**The cause.** No stand-in was sent for a target in the redaction's own gap, on the guess that a reader meets the redaction first. On a fork, the target can be fetched and read long before.

**The fix.** Only a target that came in the same page goes without one. Announcing all would send every device each old redaction that anyone scrolls to. Devices that 0.6.0 missed keep the text.

**Test.** `test_one_that_is_fetched_after_its_target_in_the_same_gap` in `tests/client/test_missed_redactions.py`.
