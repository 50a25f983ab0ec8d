# A device never heard that its own message was redacted

**Found by** an independent tester, a model: `own_message_gets_no_stand_in`.

**How it showed.** A device sent a message and slept. The message and its redaction fell in the next sync's gap, and no stand-in came.

**Cause.** A device was taken to hold only what it had synced.

**Fix.** It may also hold its user's events up to the last that it sent, even in a room that it has yet to sync.

**Options that lost, and what stays.** A stand-in for every redaction would send each device all of a wave of spam that it never saw. What a device fetches is not recorded: see `fetched-message-gets-no-stand-in`.

**Test.** `tests/client/test_what_a_device_is_owed.py`, `test_a_device_hears_that_what_it_sent_in_a_gap_was_redacted`.
