# Redacting a topic pushed open invites again

**Found by** a tester, a model, and listed as `redaction-pushes-invites-again`.

**How it showed.** A gateway got the same invite twice.

**Cause.** A new preview gives the row a new position, which a pusher took for a new invite.

**Fix.** From level 7, table 1402 keeps the first position. A pusher skips an invite if its token had passed that.

**Options that lost, and what stays.** Skipping every revised invite would lose the push of one that is revised before it is pushed.

**Test.** `tests/client/test_what_a_device_is_owed.py`, `test_an_invite_is_not_pushed_again_for_a_new_preview`.
