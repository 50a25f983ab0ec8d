# A lazy sync dropped bans

**Found by** an independent tester, a model: `known/k29_lazy_sync_drops_member_changes`.

**How it showed.** After over 5,000 member changes, a client that loads members lazily was told of none, and kept banned members as joined.

**Cause.** Past that number only the timeline's senders were sent.

**Fix.** Members who were present at the token and are out now are always sent.

**Cost.** The shard lists a gap's changes up to 250,000, where it stopped at 10,000.

**What remains.** Past 250,000 changes they are not listed, as that is done in memory. The timeline is `limited`, and `device_lists.left` is still whole.

**Test.** `tests/client/test_news_that_a_token_passed.py`.
