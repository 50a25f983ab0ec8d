# After a failover the governor weighed rooms by guess, and cut history

**Found by** an independent tester, a model: `failover_cuts_what_was_excused`. It came with the measuring of floors, and was never released.

**How it showed.** A full server lost 12 to 15% of its messages at a failover, with nothing sent.

**Cause.** Measurements live in a shard's memory. A new owner answered the governor before its first count, with guesses, by which less of an overdraft was excused.

**Fix.** A shard counts before it answers.

**Cost.** The governor waits for a new owner's first count, as its next step already did.

**Test.** `tests/budget/test_weighing_rooms.py`, `test_the_first_answer_is_measured_like_later_ones`. Without the fix the first answer was 145 times the second.
