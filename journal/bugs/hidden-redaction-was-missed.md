# A redaction from our absence was never applied

**Found by** a tester, a model: `redaction_while_away_is_never_applied`.

**How it showed.** In a room of version 10 with `joined` history, a message was redacted between our member's leave and their return. Its text was still served.

**Cause.** We may not see that redaction, so it comes in its redacted form, which names no target before version 11.

**Fix.** Its content hash still covers the target's ID. Once scrollback has stored it, a job tries the ID of each earlier event that we hold, and a match restores the redaction (`federation/fetch/shard/hidden_redactions.py`). Migration 151 does so for those that are stored already. It needs level 7.

**What lost.** Fetching our messages again, and erasing those that come back empty. A server also empties what it joined too late to see, and all that an erased user said, so that would erase sound history on a guess.

**Not Cairn's.** A redaction that gives a reason cannot be restored. The specification's redaction algorithm removes both the target and the reason before version 11, and the hash covers both. Stock Synapse serves the text after the same absence, which `test_no_server_finds_the_target_of_one_that_gave_a_reason` shows beside Cairn. Synapse 1.167 does not say which redaction emptied a message either: it keeps `redacted_by` out of what it serves to other servers.

**Test.** `tests/federation/test_redaction_while_away.py`, which was the expected failure.
