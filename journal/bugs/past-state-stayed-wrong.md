# Past state stayed wrong

**A true word named an event that a false one had rejected.** A rejected event is stored as a message, which no state can name, so the state across a second gap lacked it. `state_from_ids` now reinstates one that its auth events allow, as [a join does](rejoin-lacks-misjudged-state.md).
The fear had been that any server could so choose what is named. But it can already hand us an event that we have never seen, which is judged by its auth events alone.

**A key came after scrollback had passed its event.** This was only suspected, and a test showed it. The event's child had gone on from the state before it. When the event came, its own state rested on a peer's word for older history, and a later word never replaces an earlier one. So the child waited until all history was fetched, and readers got an amended state only if it had one parent.
If the parent's state is just the child's word plus events that were passed over, and that word allows each, nothing is taken on the later word. The child is then corrected at once.

**Tests.** `tests/rooms/test_late_pardons.py`.
