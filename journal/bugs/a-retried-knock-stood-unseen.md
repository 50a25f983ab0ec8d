# A knock stood in the room while its member was shown as out

**Found by** an independent tester of the record of requests, a model: `retried_knock_stands_unseen`.

**How it showed.** A knock's request was lost. A moderator invited and kicked the member, and Synapse then took the repeat. The member's leave changed nothing.

**Cause.** The member's shard rightly kept the kick. The doubt about the knock was then dropped with no question, as the member no longer held it.

**Fix.** The room's server is asked in that case too. A knock that stands becomes a stray, and is withdrawn. Showing it instead lost: the member has already been told that they were refused.

**Test.** `test_a_knock_that_outlasts_a_kick_is_withdrawn` in `tests/membership/test_outdated_copies.py`.
