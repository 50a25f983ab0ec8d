# One member's downloads delayed everybody's

Suspected by a developer, a model, from the code. Both halves then showed in tests: a member's download waited for another's hundred, and four silent servers held up every fetch.

**Cause.** Semaphores, which serve in order of arrival and know no owner.

**Fix.** [Places by party](../held-for-a-party.md). Fetches now count their memory, so there can be more of them, with spare places for parties that have none.

**Tests.** `tests/accounts/test_crowds_of_downloads.py`, `tests/federation/test_silent_servers_hold_up_little.py`.
