# A crash spent a registration token and made no account

**Found by** a tester of access, a model.

**How it showed.** A node was killed during 20 registrations with tokens of one use. Two accounts were made, and the other repeats were told that registration is closed.

**Cause.** The use was counted first, on another shard than the account's, with no note of whose it was.

**Fix.** From level 7 a use is reserved for its username, and a repeat shares it. It is given back when the last request for that name fails, or by a task after ten minutes if there is no account.

**Options that lost.** Counting after the account is made would admit too many. Giving the use back at any failure would let a refused twin of a request free it.

**Cost.** One more write and one task for each registration by token. Uses that were wasted cannot be told from true ones: make a new token.

**Test.** `tests/actions/test_interrupted_requests.py`.
