# A device never heard that a message which it had fetched was redacted

**Found by** the developer of [the fix for a device's own messages](own-message-got-no-stand-in.md), a model.

**Cause.** A device was taken to hold only what it had synced or sent.

**Fix.** A read that can run ahead of a sync notes the room's position for that member: `/event`, `/context`, `/relations`, `/threads`, `/notifications`, which a tester found missing, and `/messages` forwards or from the end. They may hold whatever they can see up to there.

**Option that lost.** A stand-in for every visible redaction was built. It needs no row, but sends a sleeping device a whole wave of spam that it never saw, and three tests rightly failed.

**Replaced.** The notes missed too much, and [the option that lost took their place](devices-held-more-than-was-noted.md).

**Cost.** A row for each member and room, written by such a read if the room has moved.

**Test.** `tests/client/test_what_a_device_is_owed.py`, `test_a_device_hears_that_what_it_fetched_in_a_gap_was_redacted`.
