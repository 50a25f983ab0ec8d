# A device that was offline until a redaction was compacted kept the text

Part of known bug K25, shown by a developer, a model. **Fixed up to the anchor horizon.**

**How it showed.** A device synced a message and went offline. The message was redacted, and a cut passed both. No sync or page ever named it again.

**Cause.** A redaction goes like any message, and it is the only way to tell a client to drop a text.

**Fix.** Each redaction that applies leaves its target's ID until the anchor horizon passes it. A sync starts with a stand-in for each one in its stretch that its timeline does not show, if the target had come before
(`rooms/sync/missed_redactions.py`, and `services/sync/excerpts.py` on a front). A member who has left gets none from after their departure.

0.5.0 did that only for compacted redactions, which left these cases:

| Case | Now |
|---|---|
| The redaction lay in a gap that the device never filled, or its sender was ignored | The one rule above |
| Over 1,000 were missed | The token keeps a second position for the shard, and the next replies go on from it |
| A room returned to a sliding window, or was asked for in more detail | The stored window has the position at which each room left |
| The redaction was fetched into a gap that syncs had passed | It takes a position of its own, unless its target is in the same gap |

**Cost.** About 80 bytes for each redaction, and one more range read for each room of a sync that a shard answers. A timeline can exceed its `limit` by up to 1,000 events. A device that fills the gap gets the real redaction as well.

**Options that lost.** Keeping the redactions themselves takes ten times the space, lets a flood of them make history that no cut frees, and holds back the horizon.
Ending the whole reply at the thousandth would hold back new messages and state, even with `timeout=0`, and does nothing for a room that is sent whole.

## Past the horizon

The only way to make a stock client drop a text is an event that names its ID. IDs are hashes, so naming any n of them takes space in proportion to n, and members can redact without end.
A device can stay away for any length of time, and the server cannot know which texts it holds. So every bounded server has a device that stayed away too long. Ours keeps the IDs as long as it keeps anchors.

**Tests.** `tests/client/test_missed_redactions.py` and `test_returning_room_has_its_redactions.py`.

**Checked** by a second reader, a model. The proof holds: the IDs to be named grow without bound.
