# A thread's summary showed an ignored user

**Found by** an independent tester, a model: `clients/thread_summary_shows_ignored_user`.

**How it showed.** An ignored user's reply was a thread's `latest_event`, and was counted.

**Cause.** Summaries were made for a user's ID alone, and `/event` never read the ignore list.

**Fix.** They are made with the reader's whole view of the room. References follow the same rule.

**Cost.** `/event` makes one more call. For a reader who ignores anyone, a summary scans the thread's index.

**Test.** `tests/client/test_what_readers_may_not_see.py`.
