# After a repeated join, older messages followed newer ones

**Found by** an independent core tester, a model: `core/retried_join_scrambles_timeline`.

**How it showed.** A node died during a first join to a busy room. After the client's repeat, hundreds of messages from before the second join were appended after it.

**Cause.** Events that came while the dead join held its lock stayed in the inbox, and were released as live ones after the second join, of which they are ancestors.

**Fix.** When an answer replaces the room's state, waiting events that [prove to be the join's ancestors](second-join-drops-acknowledged.md) are dropped. A server sends such events only for an earlier join. Scrollback fetches them into their place, as it already did when the inbox happened to be sorted between the two joins.

**Cost.** They are fetched again.

**Test.** `test_what_was_sent_for_an_earlier_join_does_not_follow_a_later_one` in `tests/rooms/test_importing_again.py`.
