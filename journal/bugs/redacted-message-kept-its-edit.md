# A redacted message's edits were still listed

**Found by** a tester, a model: `k15_deleted_message_keeps_its_edit`.

**How it showed.** A compacted message was redacted under 0.5.0. After the upgrade `/relations` gave its edit, with the whole text.

**Cause.** Only a mark hides the edits of a message whose body has gone, and 0.5.0 left none. Reading the code showed that no release left one for a message past the anchor horizon.

**Fix.** Every redaction that applies now leaves the mark. Migration 150 adds it from the list of redactions' targets, which 0.5.0 kept too. That list outlasts every edit that came before the redaction.

**Test.** `tests/rooms/test_edits_of_redacted_messages.py`.
