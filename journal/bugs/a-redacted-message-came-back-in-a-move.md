# A message that was redacted during a move from Synapse came back

**Found by** an independent tester of moves from Synapse, a model: `redacted_message_comes_back`.

**How it showed.** A copied message was redacted, and so was its redaction. After the cutover it had its text again.

**Cause.** The target was found only through the redaction's own body, as that took its place. Before room version 11 a redacted one names no target, and an outlier takes no place.

**Fix.** Synapse's table of redactions is copied and followed. Redactions and hidden events of an import now also run the indexers, so a redacted edit is no longer bundled.

**Cost.** What came back under 0.6.0 cannot be found, as the stored redaction has no target. It must be redacted again.

**Test.** `test_a_redaction_holds_though_it_is_redacted_or_has_no_place` in `tests/importing/test_redactions_move_in.py`, which failed without the fix.
