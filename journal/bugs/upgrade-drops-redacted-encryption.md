# An upgrade dropped encryption whose event was redacted

**Found by** an independent tester, a model: `clients/upgrade_drops_redacted_encryption`.

**How it showed.** A moderator redacted `m.room.encryption`, and the replacement room was unencrypted.

**Cause.** State with empty content was not copied.

**Fix.** An empty encryption event is copied as Megolm.

**Cost.** None.

**Twins.** Join rules and history visibility survive a redaction.

**Test.** `tests/actions/test_repeats_and_refusals.py`.
