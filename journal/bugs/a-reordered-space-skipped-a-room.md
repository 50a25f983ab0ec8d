# A room that moved up in a space was on no page

**Found by** the developer of [the first fix](space-page-skipped-rooms.md), a model.

**Cause.** A front with no paused walk guessed from two marks where the last page had ended.

**Fix.** The user's shard keeps in memory which rooms a walk has given, and the token has their digest. A new walk passes over exactly those. If the shard has forgotten, the walk counts, and refuses the token unless the digest matches. The guessing is gone.

**Options that lost.** A token cannot hold 5,000 rooms. The dates of the links are other servers' to choose.

**Cost.** One more call for each page but the last.

**Tests.** `tests/client/test_what_a_device_is_owed.py` and `test_forgotten_walks.py`.
