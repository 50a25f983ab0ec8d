# A front served text that was compacted and then redacted

**Found by** an independent tester, a model: `record/redacted_text_served_after_compaction`.

**How it showed.** A message was compacted and then redacted. `/sync` and `/messages` still gave its text.

**Cause.** Fronts were told of a redaction only if a body was redacted, and the cut had taken the body. They keep events for up to ten minutes.

**Fix.** A redaction whose target has a record but no body withdraws it from the fronts too, also if it is fetched into a gap.

**Cost.** One more look-up for each redaction.

**What lost.** Emptying the fronts at each cut: members who are online would lose messages that they could still be given. **What remains.** A compacted reply
stays in its thread's count, as nothing says which thread it was in.

**Test.** `tests/client/test_redacted_text_is_never_served.py`.
