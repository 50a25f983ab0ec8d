# The push badge forgot quiet rooms

**Found by** an independent tester, a model: `clients/push_badge_forgets_rooms`.

**How it showed.** After a change of rules or a failover, `counts.unread` had only the rooms with news since.

**Cause.** It was the sum of a cache, which is filled by news.

**Fix.** Before a push, the rooms that it lacks are counted.

**Cost.** Once for each pusher and change of rules. A shard that takes over 1 s is left out of that push's badge.

**Test.** `tests/client/test_unread_counts.py`.
