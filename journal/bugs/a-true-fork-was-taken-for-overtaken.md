# A true fork was taken for overtaken

**Found by** the twin test on fresh seeds. Its model was loosened to allow it, and a second reader, a model, called that a wrong answer.

**How it showed.** A member changes their name on one fork. Inside a gap on another, they are banned and unbanned. Resolution keeps them joined, but Cairn showed them as gone until the gap closed.

**Cause.** The ban beats the new name, so it counted as [continuing](../overtaken-extremities.md) the extremity's state. The unban cites the ban, and so passed untested.

**Fix** (`rooms/write/continuation.py`). If a membership or power levels come from a line that never cites the extremity's value, the newest of that line must itself beat that value.

**What is left, and why.** The same events come from a gap that also hides a merge of the two, and then the extremity is an ancestor. So where counting it would also undo some other membership, it is still set aside. That error ends when any server cites the fork, while the other would be signed. A back-dated setting [gives way](wrong-clock-let-a-gap-void-bans.md) on the same terms. Both are `fork-is-taken-for-overtaken`, and the model allows neither.
An extremity is also decided afresh only when a gap closes. So a fork stays aside after the state that continued it has lost a merge. Deciding again at each merge would as often bring back a true ancestor (version 12, seed 415), whose reset would be signed. Of 960 fresh rooms, four show one of these cases.

**Cost.** One resolution for each such key. If the extremity was an ancestor after all, and nothing else is at stake, that one membership goes back to the older value, and our next event signs that. It takes two changes of one membership that crossed, and a third inside the same gap.

**Tests.** `test_a_true_fork_counts_if_it_beats_the_newest_membership` and the test after it, in `tests/rooms/test_state_beside_open_gaps.py`.

**Since 0.8.0** the guesses and bounds above are gone: Cairn [proves, asks, or follows the specification](../prove-or-ask.md). What is left has [a proof](../prove-or-ask.md#what-no-server-can-do).
