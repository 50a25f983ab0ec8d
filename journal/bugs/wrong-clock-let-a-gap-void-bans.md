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

**Citing it only after a wait** lost too. A gap is crossed only when nobody gives its events, so it seldom closes in that time.

## Asking instead

What we hold cannot tell the two rooms apart, but the state before the back-dated event can: it has our value in one, and not in the other. So where the proof fails only for that, the event's own server is asked for this state before the gap is crossed, or else the most powerful member's. Either could set the value openly, so a lie gains it nothing. If that state has another new value, the question is repeated there, up to five times. The answer is kept in a row (level 7), and nobody is asked again.

Of the expected failure's 100 rooms, 5 go wrong if nobody answers, and none with true answers. `skewed-clock-lets-a-gap-reset` stays for a gap about which those servers are silent.

**Cost.** Each crossing makes one more call to the shard, and repeats a proof that has failed. A doubt fetches a state's IDs, and a server that hangs delays that crossing by 10 s.

**Tests.** `tests/federation/test_back_dated_state_in_a_gap.py`.

**Since 0.8.0** the guesses and bounds above are gone: Cairn [proves, asks, or follows the specification](../prove-or-ask.md). What is left has [a proof](../prove-or-ask.md#what-no-server-can-do).
