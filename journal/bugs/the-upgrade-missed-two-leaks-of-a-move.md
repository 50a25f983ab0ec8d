# The upgrade missed two leaks of 0.6.0's move from Synapse

**Found by** a tester of upgrades, a model, with a real 0.6.0 and Synapse.

| How it showed | Cause | Fix |
|---|---|---|
| An account that an admin had expired with a past date kept its pusher | A visit after the date was taken to show that Synapse did not enforce it | A visit counts only if it also followed the move, and never if the move took the account's password away |
| An erasure between `move start` and the cutover still spared the members of that time | Only erasures of the import's era were mended, and the last pass comes after that era's end | Step 190 finds the accounts that the import closed, and tells every shard |

No row says when the import ended. But copying an account notes a change of its keys, and only a closing here deletes that note. Step 190 posts a new message, so it waits for level 7.

The move's time is taken from the account's oldest row of membership.

**Cost.** A member with no password or sign-on link, and an end date that Synapse did not enforce, may lose a pusher unless they have been seen since the move.

**Tests.** In `tests/importing/test_upgrade_after_moving_in.py`.
