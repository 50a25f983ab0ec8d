# A restore brought back a replaced shared secret

**Found by** an independent tester, a model: `backup/follow_restores_old_settings`.

**How it showed.** `registration.shared_secret` was replaced while a backup followed. After a restore, the leaked one made an admin.

**Cause.** Only a point holds `cairn.toml`, and the next could be two days away.

**Fix.** The file is read at every instant, and a change forces a new point.

**Options that lost.** Settings in an increment would be skipped by a restore with 0.6.0.

**Test.** `change_a_setting` in `tests/backup/test_confirmed_means_restorable.py`, which failed without the fix.
