# Each front counted wrong passwords by itself

**Found by** an independent tester, a model: `access/k49_guesses_multiply_by_fronts`.

**How it showed.** Four fronts checked 40 guesses where the limit is 10.

**Cause.** The counts were in each front's memory.

**Fix.** They are in the memory of the name's shard, whether or not the account exists.

**Cost.** Up to three more calls for a sign-in, which now also needs its address's shard. A failover forgets the counts.

**Twins.** An address's sign-ins, registrations and guesses at registration tokens are counted in the same way.

**Test.** `tests/accounts/test_guesses_are_counted_once.py`.
