# `/keys/changes` ignored `to`

**Found by** an independent tester, a model: `known/k29_key_changes_ignores_to`.

**How it showed.** A user whose devices changed in the range, and who left after it, was in `left` and not in `changed`.

**Cause.** A room keeps one row for each user, so the leave replaced the change, and `to` was not read.

**Fix.** A departure after `to` is reported as a change.

**Cost.** `changed` can have users who changed only later, as in Synapse.

**Test.** `tests/client/test_news_that_a_token_passed.py`.
