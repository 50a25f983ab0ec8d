# The new limits silenced keywords that were stored

`review/upgrade_silences_keywords`, found by an independent tester of these fixes, a model. It came with [another fix](keyword-rules-stall-cluster.md), and was never released.

**How it showed.** After the upgrade, some of 200 keywords of 24 characters showed as enabled and matched nothing. A stored filter with 202 wildcards got a 400.

**Cause.** The limits were lower than what the earlier ones plausibly allowed.

**Fix.** They are doubled, to 8,000 characters and 400 wildcards, and a rule may always be shortened.

**What remains.** A stored set past 8,000 characters still has rules that match nothing. The changelog says so.

**Test.** `tests/protocol/test_bounded_patterns.py`.
