# A paused front put an old name back

**Found by** an independent tester, a model: `record/paused_front_restores_old_name`.

**How it showed.** Six of 150 rooms went back to the older name, and kept it.

**Cause.** The errand read the profile and then wrote it, with nothing to order two writers.

**Fix.** It reads the member's event, then the profile, and writes only over that event. Afterwards it reads the profile again, which covers a name that was changed back.

**Cost.** Five calls a room in place of two.

**What lost.** A version sent with the profile would need a row for each member, and can go back in a restore.

**Test.** `tests/accounts/test_joins_that_overlap_changes.py`.
