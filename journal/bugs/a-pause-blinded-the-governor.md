# A pause blinded the governor

**How it showed.** In seed 706 of the promises, two nodes were paused for about 8 s during a move's copy. The cluster healed and the copy caught up, but for seven minutes no `cairn move cutover` succeeded, and `cairn status` did not know the history.
Each call of `budget.survey` on one shard was retried until its caller gave up. The governor needs the same survey, so it could have cut nothing either.

**Cause.** We first looked for a stuck operation in the running worker, and found none. Its memory showed that the count of the shard's rows had ended in "The shard may have a new owner", and that the next was due after 765 s.

- The pause had fallen inside the count, so the lease had run out by its end. The shard stayed open, and `recounted` kept the error as the count's result. With no further write, it would have kept it for ever.
- A count rests for a hundred times its work, and the pause had passed for work.

**Fix.** A failed count is made again by the next caller. The work is at most the processor time that the thread used meanwhile. Neither costs anything.

**Tests.** Two in `tests/budget/test_owned_bytes.py`, which both failed first.

**In the same run,** a peer hung up on a standby's front. The front looked for that peer's key, to wake it later, and the keyring read the signing key, which a standby lacks. The error broke off the connection's clean-up.
The keyring now reads that key only when it needs it. `tests/federation/test_waking.py` has the test.
