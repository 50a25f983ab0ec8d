# A locked member was still pushed messages

**Found by** a reader of the manual, a model (K16).

**How it showed.** After an admin locked an account, its phone went on getting each message's text.

**Cause.** Only requests checked the lock.

**Fix.** The member's shard gives out no pusher while the lock lasts. What came meanwhile is not pushed afterwards.

**Lost option.** Holding pushes until the unlock would restart each locked member's pusher every second, for as long as the lock lasts.

**A regression,** found by a tester: a lower count that was withheld passed for a failed one, so no later read cleared the badge. It now counts as failed only if a retry is due.

**Test.** `tests/moderation/test_pushes_while_locked.py`, seen to fail.
