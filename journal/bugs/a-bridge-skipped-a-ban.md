# A bridge skipped a ban

**Found by** me, a model, while varying the story of `test_backlog_undoes_a_bridge.py`. No release had bridges.

**How it showed.** A moderator of ours wrote a message, banned a user and was demoted, while a Synapse was away and its path was dropped. On its return the log said that it might reset the room's state, and it never held the ban. With no message before the ban, it got a bridge.

**Cause.** The planner steps over an event that no span can cite exactly. It knew one by finding no span up to the point that it had reached. But there is also none where a stretch has no state event, as up to the message that Synapse had asked about. So the next event was stepped over, and no later span could restore the ban.

**Fix.** It steps over an event only where the search for an exact span has stopped short. That costs nothing. Of 300 random rooms with no fork, one had got no bridge, and now none.

**Test.** `test_a_ban_straight_after_the_message_that_it_asks_about_is_not_skipped`.
