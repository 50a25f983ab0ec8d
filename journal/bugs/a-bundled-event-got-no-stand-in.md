# A device missed the redaction of a reply that it saw only in a bundle

**Found by** the developer of [the fix for fetched messages](a-fetched-message-got-no-stand-in.md), a model. It was listed as `bundled-event-gets-no-stand-in`.

**How it showed.** A device paged back to a thread's root, whose bundle had a reply newer than its sync. The reply was redacted in the gap of its next sync, and it kept the text.

**Cause.** A page of old events was taken to hold nothing new.

**Fix.** Whatever embeds an event in a bundle notes that event's position. Every page, also one that is read ahead, records the newest of these as fetched.

**Option that lost.** Noting the room's position for every page. A device that scrolls back during a wave of spam would then get a stand-in for all of it.

**Cost.** One lookup for each bundled event, and a row's write if a page bundles a newer event than the member has fetched. It was not timed.

**Test.** `tests/client/test_what_a_device_is_owed.py`, `test_a_device_hears_that_what_it_saw_only_in_a_bundle_was_redacted`. Both cases failed without the fix.
