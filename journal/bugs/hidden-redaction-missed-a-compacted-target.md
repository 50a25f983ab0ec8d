# A hidden redaction missed a compacted target

**Found by** a tester, a model: `hidden_redaction_misses_compacted`.

**How it showed.** A device held a message that we had compacted. It was redacted while we were out of the room, and the device was never told.

**Cause.** [The search for a target](hidden-redaction-was-missed.md) tries event IDs, and an anchor keeps only a hash of its ID.

**Fix.** If no held event matches, a task reads the compacted history from the redactor's server or another, and tries those IDs (`federation/fetch/front/compacted_targets.py`). It stores nothing. It goes back to our first member's event, and further while it meets events that we have had.

**Cost.** One request for each hundred compacted events, once for each batch of hidden redactions that has no match. If every server has compacted the target, nobody has its ID any more.

**What lost.** Keeping the IDs would take about four times the space of a fingerprint, for every compacted message of such a room.

**Test.** `test_a_device_is_told_of_one_whose_target_is_compacted`.
