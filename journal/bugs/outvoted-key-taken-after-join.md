# A key that was outvoted at the join was taken a moment later

Found by a developer, a model, from a test that failed in two of nine runs.

**How it showed.** `test_a_joins_answer_cannot_plant_a_key` sometimes read a state with the forged topic. With a wait before the read it failed again.

**Cause.** What a join leaves out is tried again. After the join the highest-ranking server's word alone was enough, and that was the server which had forged the event.
This came with [the fix for vouched keys](vouched-keys-forge-live-events.md), and was never released.

**Fix.** The vote is taken at every try. After the join the highest-ranking server must be a backer as well.

**What remains.** That server wins a later try at which the others are away.

**Test.** The same test, which now forces two more tries and reads the state again.
