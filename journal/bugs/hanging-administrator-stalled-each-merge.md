# An administrator's server that hung stalled every merge

**Found by** an independent tester of fixes, a model. It came with [asking that server](state-across-gap-resolved-twice.md), and was never released.

**How it showed.** Five merges, each with a lost parent, held the last message for 60 s where it had taken 10 s.

**Cause.** `gap_filler._ask_better` waited 10 s at each, and remembered no timeout.

**Fix.** A front passes over such a server for a minute. The five now take 20 s.

**Cost.** Merges in that minute are open to `gap-resolved-twice`, even if the server has recovered.

**Test.** `test_one_that_hangs_is_not_asked_at_the_next_merge` in `tests/federation/test_state_at_a_merge.py`, which fails without the fix.

**Since 0.6.0,** what stayed open here is [fixed or a stated limit](../state-on-a-peers-word.md).
