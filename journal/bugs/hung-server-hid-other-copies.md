# A server that hung hid the others' copies of a redacted message

**Found by** an independent tester of fixes, a model: `hung_origin_hides_other_copies`.

**How it showed.** Past the anchor horizon, a member's server hung on `/event`. It was refused for a minute, and the redaction was then withheld, though a third server had the message.

**Cause.** One limit of 5 s covered all the servers, and the member's came first.

**Fix.** The member's server has 5 s. Then the others are asked at once, and have 5 s of their own.

**Cost.** Such a transaction can take 10 s, and up to five other servers are asked where one might have done.

**Test.** `test_or_hangs_while_another_has_it` in `tests/federation/test_past_the_horizon.py`, which was seen to fail without the fix.
