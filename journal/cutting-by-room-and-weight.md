# Cutting by room and weight

**Problem.** The governor cut the oldest messages of all rooms, whoever had caused the excess. One remote member's large member events left a private room 3 of its 200 messages.
[Charging the sender](bugs/one-member-fills-budget.md) does not work, as names and servers cost nothing.

**Choice.** Charge the room. Only our own members give weight, one unit each, split among their rooms. The policy is `services/budget/sharing.py`, and has no I/O.

1. Cut the room with most bytes for its weight. That is enough for a flood of messages that are old enough.
2. Growth that cannot be cut, beyond the room's share, lies in what the classes leave unused, up to three quarters of that. Without this step, a server at its line would pay for the flood in other rooms' history until the freeze.
3. Freeze the rooms that grew most.

| Option that lost | Why |
|---|---|
| Letting `history.min_age` give way in the flooded room | An operator who sets 90 days has promised that to members. A freeze deletes nothing, and is needed for state anyway |
| Keeping replaced member events redacted | Small events still grow the floor without bound, and resolution can bring one back |
| Freezing when the floor pushes others below half of their shares | Forty large honest rooms do that by size, and the busiest of them would be frozen |
| Freezing any room that has grown beyond its share | With a budget too small for `history.min_age`, every active room has. Other servers' events would get errors with a third of the disk free. Hence 1.5 shares |
| Freezing for floor only once space has run out | On an empty server the flood would first take all the space, for good |
| A room's exact bytes, from the indexes of the parts | Reasoned only. A large server has 650,000 parts. Rooms estimate from their counts of JSON and events, scaled to the true totals |

All of these were reasoned or tried on the model in `tests/budget/test_sharing.py`, and not on a server.

**What running servers then showed.**
- The promise checker's member fills one room after another, and the newest was frozen while the older ones could have paid. Rooms that are about as far beyond their shares now pay first.
- A flood of small joins takes twice as much in the current state as in sealed events, and that was charged to nobody. Rooms now count their members.
- On a budget of 20 MB that flood outran the count of unsealed rows, and another room lost half of its messages. The count is now repeated sooner after many writes.
- With Synapse, a thawed room had none of 151 missed events, and an old topic, until somebody spoke there. A thaw now asks the peers for their tips, as a restore does.
- A freeze stopped what was pushed, but not what we fetched to close a gap, nor a member who left and joined again. It also refused a ban of our own member, which no server sends twice.

**Cost.**
- A busy room with few of our members keeps fewer days than before.
- A room is weighed whenever lasting data has changed by 0.5% of the space, and not only at the line. The weights take a pass over all memberships, as a rule within a hundredth of a shard's time.
- A flood still takes its own share, which other rooms may have been using. While the classes' shares are full it can take up to a quarter more, and uploads find less space while it lies in theirs.
- State that grows slowly, by less than half the space in about six weeks, was never frozen, until [growth lost its half-life](bugs/slow-state.md).
- Members learn of a freeze from a refused send. The timeline has no notice.

**Test.** `tests/budget/test_floods.py`, `test_sharing.py` and `test_frozen_rooms.py`.
