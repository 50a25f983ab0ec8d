# A roll call took out a member whose join was only waiting

**Found by** an independent tester of [roll calls](../roll-calls.md), a model: `roll_call_evicts_invited_member`. No release had it.

**How it showed.** A member accepted an invite through a third server, whose user then left. The admin's Cairn could not fetch the join's parents, and still had the invite. Seven seconds later the member was out here, for good, and then joined there.

**Cause.** That server withheld its answer only for a user who had nothing to leave. We took its old invite for a new one, and so did not even announce the leave.

**Fix.** It withholds its answer whenever that user's join waits in its inbox. With any software, the invite that our join used is no verdict, and nor is an answer from a server that gives an error for the join.
A leave that was not announced is sent if a server turns out to have the member joined. No test reaches that last step.

**Test.** `test_nor_one_in_whose_inbox_the_join_waits` in `tests/membership/test_roll_calls.py`. Its case with a knock was seen to fail without the fix.
