# The new limits silenced keywords that were stored

`review/upgrade_silences_keywords`, found by an independent tester of these fixes, a model. It came with [another fix](keyword-rules-stall-cluster.md), and was never released.

**How it showed.** After the upgrade, some of 200 keywords of 24 characters showed as enabled and matched nothing. A stored filter with 202 wildcards got a 400.

**Cause.** The limits were lower than what the earlier ones plausibly allowed.

**Fix.** They are doubled, to 8,000 characters and 400 wildcards, and a rule may always be shortened.

That left a stored set past 8,000 characters with rules that matched nothing. So the limit on work now applies to each event, where it applied to the set: a pattern whose
longest plain part is not in the text costs one character. The worst case is the same as before. Only an event that holds the plain parts of over 8,000 characters of such a set's
patterns, and matches none of those, can miss a later rule. Without that bound, one old set could [stall a cluster](keyword-rules-stall-cluster.md) again.

**Test.** `tests/protocol/test_bounded_patterns.py`. Its case of a larger set was seen to fail without the fix.
