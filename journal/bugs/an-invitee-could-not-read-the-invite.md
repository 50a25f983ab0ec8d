# An invitee could not read the invite that their push named

**Found by** independent testers, both models: one by comparing with Synapse, and `clients/summary_says_leave_to_invitee`.

**How it showed.** `/event` gave a 404 for the user's own invite to a room that we are not in, and `/room_summary` gave their membership as `leave`.

**Cause.** Both asked only the room's shard, and only the user's shard has such an invite.

**Fix.** Both ask the user's shard too. That also serves a knock, and an invite to a room of ours whose history hides it. `/sync` shows the user all of these anyway.

A twin, from the second tester: an invite's push lacked the names of the room and the sender. It now takes them from the same row (`tests/client/test_badges_and_refusals.py`).

**Cost.** One more call for a 404, and the event's date in the user's row. The content is the preview's, so one of over 2 KiB is abridged.

**Test.** `tests/federation/test_invites_that_go_stale.py`, seen to fail without the fix.
