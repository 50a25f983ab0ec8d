# An acknowledged event could not be read yet

**Found by** an independent tester, a model: `record/acknowledged_event_not_yet_readable`.

**How it showed.** A transaction with events and a to-device message got its 200, and `/event` then gave a 404.

**Cause.** Such events are set aside until the keys are stored. The call that lets them into the room was not waited for.

**Fix.** It is, and if it fails so does the request, which the sender repeats.

**Cost.** Such a transaction takes two commits in a row again: see [keys beside events](../keys-beside-events.md).

**Test.** `tests/federation/test_escorted_events.py`.
