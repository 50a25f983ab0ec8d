# A server was never told what had voided its member's join

**Found by** an independent tester of the record of requests, a model: `voided_join_is_never_told`.

**How it showed.** A join crossed a ban, or a change of the join rule. The room dropped it, and its server kept the member joined for good. Her messages got a 200 and went nowhere.

**Cause.** The voiding event went only to the servers that were in the room when it was made.

**Fix.** When a new event comes from a sender who is joined in that event's state, and whose server has no member here, we send it our kick or ban that it lacks. Sending a join rule too was undone: a tester, a model, showed that a removed server could then read any later rule, and that a receiver which lacks its parent never takes it. Nothing else is sent, and it gains no right to ask for history: one who was kicked long before a ban could otherwise read all in between.

For the mirror case, `crossed_kick_strands_joined_member`, judging an unban in a room that we had left was tried, and failed: the unban is never sent to us, so it would have to be fetched. That stays open.

**Cost.** It needs level 7, and the voiding event must be a Cairn's kick or ban. [Roll calls](../roll-calls.md) later covered the other cases, and the mirror case.

**Test.** `tests/membership/test_joins_that_cross_a_sanction.py`, which failed without the fix.
