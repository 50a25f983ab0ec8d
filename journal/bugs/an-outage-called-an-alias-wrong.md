# While a server was down, its alias was called wrong and its room unknown

**Found by** an independent tester, a model: `outage_calls_alias_wrong`.

**Cause.** As with [a verification](an-outage-dropped-a-verification.md), a question with no answer counted as a no.

**Fix.** A canonical alias gets the 502 or 429 of its lookup. So does a room's summary, unless some server has refused it.

**Test.** `tests/federation/test_outages_are_not_refusals.py`.
