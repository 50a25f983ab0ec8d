# Sliding sync showed an ignored user's invite

**Found by** an independent tester, a model: `reports/sliding_shows_ignored_invite`.

**How it showed.** An ignored user's invite came, if the connection had been sent that room before.

**Cause.** Only the choice of rooms for a list looked at the ignore list, and it kept any room that the connection knew.

**Fix.** The reader that both APIs and push share leaves such invites out. A departure before one is still sent.

**Cost.** None.

**Test.** `tests/client/test_syncing_across_a_departure.py`.
