# Unbanning oneself left the room

**Found by** an independent tester, a model: `clients/unban_of_self_leaves`.

**How it showed.** A joined member got a 200, and was out.

**Cause.** A change to one's own membership skipped the check that the target is banned.

**Fix.** It is refused with a 403.

**Cost.** None.

**Test.** `tests/actions/test_repeats_and_refusals.py`.
