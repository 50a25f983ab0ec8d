# Churn hid a ban from a lazy sync

**Found by** the author of [an earlier fix](a-lazy-sync-dropped-bans.md), a model, by reading. A test with a lower bound reproduced it.

**How it showed.** After over 250,000 changes of state, a lazy-loading device heard of no ban or departure. One member's changes of name were enough, in a room of any size.

**Cause.** The changes are listed in memory, so past that bound nothing was looked for.

**Fix.** Past the bound, the members at the device's token are listed instead, and each is looked up in the new state.

**Cost.** Two lookups for each member, in such a sync only. That was not timed.

**What remains** is `long-lazy-sync-hides-bans`: a room that also has over 250,000 memberships. Walking those with no bound lost, by reasoning: it could outlast the request each time, and the device would then never catch up.

**Test.** `test_churn_that_is_too_long_to_follow_hides_no_departure` in `tests/client/test_news_that_a_token_passed.py`, which failed before the fix.

**Since 0.8.0** the remainder is closed by [one rule for all such bounds](../state-in-pages.md).
