# A member could not redact their own old message

`rooms/k25_own_message_cannot_be_redacted` and K25, shown by an independent tester of rooms, a model. **Fixed for what is compacted from now on.**

**How it showed.** Once a message's anchor had expired, its sender got a 403, though other devices still held it.

**Cause.** Only the anchor named the sender. Peers compare only server names, so we cannot allow a redaction on a member's word.

**Fix.** A cut keeps an 8-byte keyed hash of the room, the sender and the ID of each of our members' messages (`rooms/gaps/authorship.py`). It already reads them all, so a send costs no more, and messages from before the upgrade are covered too.

**Cost.** A sealed table in the floor, which grows for ever: 8 bytes and their parity for each compacted message of ours, or about 14 GB for a billion on twelve nodes.

**What stays open.** Nothing is left of the senders of messages that were compacted before this, once their anchors go. And a device that is offline until a redaction is compacted is never told of it:
telling it means keeping every redaction whole and for ever, which no budget bounds. `tests/known_bugs/rooms/test_offline_device_misses_compacted_redaction.py` shows that.

**Test.** `tests/rooms/test_room_authorship.py`. It fails without the fix.
