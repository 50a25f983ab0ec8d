# A peer's false state became the room's once its gap was filled

**Found by** an independent rooms tester, a model: `rooms/false_state_outlives_its_gap`.

**How it showed.** A member's server withheld a parent, gave a state from before a ban and a demotion, and then sent the parent. Both were undone.

**Cause.** The parent covered our true extremity, and nothing compared its state with what the peer had said.

**Fix.** The peer's word is kept, and compared when the parent arrives (`rooms/gaps/closing.py`). If it was false, the child and its descendants are judged again in the timeline's order (`restating.py`).
Events that the false state rejected are taken after all. The head holds the work, so a new owner finishes it.

**What it does not do.**
- Where the child is compacted or over 100,000 events old, the parent stays an extremity instead. That keeps its bans, but is not exact.
- An event that only the false state allowed has been shown, and stays shown. It leaves the state, but may stay an extremity until it is cited.
- The answer to our own join is never revised.

**Options that lost.** Always believing the parent: scrollback takes its own edge on a peer's word, so any server that serves history could have replaced the state. A parent on a later word waits for that gap.
Making the parent an extremity first, and removing it afterwards, shows clients a reset in between.

**Cost.** When a peer was wrong, the room takes no event while those since the gap are read once.

**Tests.** `tests/rooms/test_closing_gaps.py`, and the lying peer in `test_gaps_end_as_the_whole_graph.py`.

**Since 0.6.0,** what stayed open here is [fixed or a stated limit](../state-on-a-peers-word.md).
