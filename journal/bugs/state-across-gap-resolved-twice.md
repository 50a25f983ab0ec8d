# A peer's state for a merge was resolved a second time

**Found by** an independent rooms tester, a model: `rooms/state_across_gap_resolved_twice`.

**How it showed.** One parent of a merge could not be had, and the peer gave the true state at the merge. We ended with a kicked moderator's topic, unlike every other server.

**Cause.** That state stood in for the missing parent's, and was resolved with the known parent's again. Resolution is not idempotent.

**Fix.** It is taken as it is from a server with a joined member whom nobody outranks, and in the answer to our join. From any other it is still resolved, and corrected when the gap closes.

That was left to chance at first, since only the server that sent the merge was asked. Now up to two such servers are asked before another's word is taken (`gaps.better_sources`).

**Cost.** One that hangs delays that crossing by 10 s. It is then [passed over for a minute](hanging-administrator-stalled-each-merge.md).

**Options that lost.** Taking it from anyone lets any member replace the room's state, by citing our extremity and a withheld parent. Taking it from a moderator's server lets a moderator drop an administrator. Keeping our extremity brings the second resolution back.

**What stays.** If the parent never comes, and no such server gives the state or we are the only one, ours can differ until a later event settles that key.
Nothing in the state tells it from a lie: in the test, the kick that explains the lost topic is in neither the state nor its auth chain.

**Test.** `test_a_merged_state_is_taken_as_it_is_only_from_the_most_powerful` in `tests/rooms/test_bans_hold_across_gaps.py`, and `tests/federation/test_state_at_a_merge.py`, which fails if the administrator's server is not asked.

**Since 0.6.0,** what stayed open here is [fixed or a stated limit](../state-on-a-peers-word.md).
