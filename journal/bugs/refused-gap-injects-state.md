# Events from the state of a rejected event entered the current state

**Found by** an independent rooms tester, a model: `rooms/refused_gap_injects_state`.

**How it showed.** A former moderator's topic and ban, signed with an unpublished key, were in the state given for a rejected message. Once the key was published, both became current.

**Cause.** What was left out of a peer's state was put into every later extremity, whatever had become of the event that the state was for.

**Fix.** The omission names that event. It is made good only while some extremity descends from the event, and its gap is still open (`restoring.is_in_force`). A later crossing may take the omission over.

**Twin.** The same worked through an accepted event whose gap had since closed.

**Cost.** None. Omissions that were noted before the upgrade name no event, and are restored as before.

**Test.** `test_what_was_left_out_of_a_state_that_is_not_in_force_stays_out` in `tests/rooms/test_closing_gaps.py`.
