# What a false state had rejected stayed hidden after its gap closed

**Found by** an independent tester of the fixes, a model: `rooms/corrected_state_hides_events`.

**How it showed.** A peer gave a state without a member, whose message and topic were then rejected. Scrollback restored the member, but not her events.

**Cause.** Revived events were soft-failed by the current state, which was corrected only afterwards.

**Fix.** `restating.restate` first corrects the states. If any descendant is soft-failed, it resolves the corrected extremities and reads the descendants again, judging those as it would an event across a gap.
That also shows the ones that the false current state had only soft-failed.

**Cost.** A second reading of the descendants.

**Option that lost.** Patching the current state wherever it equals the false one: a banned user could give a state with his own ban, and have it "corrected".

**Test.** `test_nor_does_the_false_current_state_keep_it_hidden` in `tests/rooms/test_closing_gaps.py`.
