# What compaction keeps, and what it answers

These were settled before the first line of code, from trials against Synapse 1.167.1 and from
reading Dendrite and Tuwunel.

## What to keep

**Problem.** History must shrink about sevenfold, and no late event may be judged differently for it.

| Option | Why not |
|---|---|
| The current state's auth chain | Each membership event cites the one before, so this is nearly all of them. It frees little, and says nothing about the state at a late event's parent |
| The checkpoint's state alone | A late event is judged at its parent, whose state may differ from the checkpoint's |
| Ask the sender for the old state | That is trusting the sender. After a purge, Synapse answered 200 and stored none of 1,997 valid late events, leaving 127 of 706 state entries missing (measured) |
| **Anchors and state history** | Chosen: a few bytes for each event lead to its exact state, with no call to anyone |

**A wrong guess.** We expected redacting old membership events to save space. Packed, a redacted
one takes 126 B and a whole one 107 B (measured), because the content hash can no longer be
recomputed and must be stored.

## Where to cut

The first draft cut at a causally closed set of events. That is undefined for a room joined midway,
and a single old pin or soft-failed leaf would hold it back for ever. A prefix of the room's commit
order always exists, and pins become exceptions behind it.

## What to answer

| Option | What peers do |
|---|---|
| 410 | Tuwunel marks the whole server as gone for a day |
| An empty 200 | Synapse stops asking other servers |
| **404 with a signed object beside the error** | Chosen: no back-off, and the peer tries elsewhere |
