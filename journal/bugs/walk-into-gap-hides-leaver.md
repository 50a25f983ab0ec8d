# A late event hid what a departed member had said in an open gap

**Found by** an independent tester of the fixes, a model: `rooms/walk_into_gap_hides_leaver`.

**How it showed.** A server's catch-up cited messages that lay in a gap. Their sender had left since, and all twenty stayed hidden.

**Cause.** They were fetched as parents of a live event, and so soft-failed by the current state. When they moved into the gap, only those that scrollback had fetched were judged again.

**Fix.** When an event that we fetched fills a gap, by scrollback or by a walk, it and all that it moves there are judged by the state at that gap's opening (`latecomers.pardon`).
If the link is sent to us, that holds for the moved events that we fetched, which a new table lists until the next cut. A second tester, a model, found them hidden: `rooms/late_push_hides_fetched_leaver`.
For the rest the specification's soft failure stands, as for any event that is sent.

**A first fix was undone.** It also judged again when the link was sent. That changed verdicts that `tests/rooms/test_room_twin.py` and `test_room_lag.py` hold to Synapse's rules.
Showing an event also takes an event number, and nothing behind a cut moves, so the room that compacts took fewer numbers than its twin. Neither test is changed now.

| Twin | Fix |
|---|---|
| Our ban of the sender lost its force inside the gap | It no longer hides their messages there, if resolution dropped it and nobody lifted it (`latecomers.has_lost_its_ban`) |
| A false state rejected the message, and its sender was put out before the gap closed | It is also tried against what was current when it came (`restating.py`) |

**Cost.** One check for each soft-failed event that moves.

**Tests.** `test_what_came_live_is_judged_again_once_we_fetch_its_way_into_a_gap` and the next two in `tests/rooms/test_bans_hold_across_gaps.py`, and `test_nor_does_a_ban_that_came_after_it` in `test_closing_gaps.py`. Each failed without its fix.

**Replaced in 0.6.0** by [one rule for sent and fetched events](../shown-before-the-verdict.md).
