# An older event with a later date replaced an invite

**Found by** a model that tested [an earlier fix](knock-crossed-a-first-join.md).

**How it showed.** An invite crossed another member's first join, whose state had an unban from a server 120 s ahead. The invite vanished until the room caught up.

**Cause.** The member's shard trusted the unban's date.

**Fix.** No event in a join's state counts as later than the request for that join, so only depth decides against a handshake made since. An invite's row also keeps the IDs that it cites.

**Wrong guess.** We first bounded the date by the join event's own. That is set once the template has come, which can be after the invite. The test with a crossing unban showed it.

**Test.** `test_an_older_event_with_a_later_date_replaces_no_invite` in `tests/membership/test_outdated_copies.py`. Both cases failed without the fix.
