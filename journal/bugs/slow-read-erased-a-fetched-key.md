# A slow read erased a key that had just been fetched

Found by a tester, a model, while explaining one failed run of `stampede`. **Fixed.**

**How it showed.** With 3,000 new servers on one core, a sound event was once refused with "No valid key is known". A second run did not show it.
That was first put down to a key that was not fetched in time. But such an event waits in the inbox: only an owner's answer without the key refuses one.

**Cause,** found by reading, so it is not proved to be that run's. While one caller fetches a server's keys, a second reads the stored ones, and gets none. If that reply came after the fetch, it replaced the fetched keys in the cache.
The first caller looks again only once all its servers have answered. It then saw an answer and no key, and took the event for a forgery. In the inbox, that drops an event which was acknowledged.

**Fix.** A read keeps what was fetched while it ran. And a key counts as denied only if it is missing just after its owner's answer, so one that leaves the cache later is asked for again.

**Test.** `test_a_slow_read_of_stored_keys_does_not_erase_a_key_that_was_fetched_meanwhile` in `tests/federation/test_notaries.py`, which was seen to fail. The test after it covers the second half.
