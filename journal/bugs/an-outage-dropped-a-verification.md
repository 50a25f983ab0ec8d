# An outage of another server dropped a verification

**Found by** an independent tester, a model: `outage_drops_verification`.

**How it showed.** A signature of a remote user's master key got a 200 with "That user has no master key" while their server was down. Clients do not repeat that.

**Cause.** The lookup's failures were ignored. A shard's 429 was reported in the same way.

**Fix.** The request stores what it can, and then gets a 429.

**Test.** `tests/accounts/test_signatures_in_an_outage.py`.
