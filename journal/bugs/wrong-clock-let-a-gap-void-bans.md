# A back-dated state event in a gap voided bans

**Found by** the seeded test of rooms with open gaps, as what [overtaken extremities](../overtaken-extremities.md) left.

**Cause.** An event that is dated before the value that it replaces may be from a fork that loses. The old extremity then counted, and resolution voided the gap's bans and joins too.

**Fix.** The two errors are not alike. A fork that is taken for an ancestor counts again when any server cites it. An ancestor that is taken for a fork is signed. So where counting the extremity would undo a membership, a new and deeper value now follows the old one whatever its date. That is not so if the old value keeps people out, as an ACL or a closed join rule does, unless it had arrived here before the new one's date.

**What lost.** Never citing a doubtful extremity signs no reset, but leaves this server with another state than the room's for as long as the gap is open, which can be for good.

**What is left, and why.** `skewed-clock-lets-a-gap-reset` stays for those guards, and for memberships and power levels that do not cite what they replace. Take our extremity, a ban, and a gap that hides a kick of the same user which cites only their join. In one room the kick follows the ban and lifts it. In another it is on a fork and loses. Only the missing events differ, so any state that we show is wrong in one of the two.
`own-event-left-beside-a-gap` has the same two rooms, with our last event as the extremity. Citing it resets the first, and not citing it forks our line in the second. A delivery that was not acknowledged proves nothing, since the answer can be lost. Only refusing our members' sends while the gap is open avoids both.

**Tests.** `test_nor_does_other_state_from_a_wrong_clock` and `test_an_acl_gives_way_to_none_that_may_be_older` in `tests/rooms/test_state_beside_open_gaps.py`.

**Resets that were signed** cannot be undone. Migration 152 logs each room with a stored ban or join that goes on from the user's current membership and is not in force. A true fork can leave the same trace. Looking for the merge itself lost, as a cut frees its parents' IDs.

**Never citing a doubtful extremity** was weighed again, and not built. If it is an ancestor, nobody ever cites it. It would then go on voiding later bans here, and its pinned body would hold back the room's anchor horizon for good.
