# A share of zero dropped other servers' room keys

**Found by** an independent tester of the operator's tools, a model: `zero_share_drops_room_keys`.

**How it showed.** With `shares.to_device = 0`, a Synapse user's message of 30 bytes got a 200 and reached no device.

**Cause.** A message that is larger than one sender's whole share can never be stored, so it was dropped in order not to block its server. With a tiny share that was every message.

**Fix.** A node refuses a share of zero. A server's message of up to 8 KiB that exceeds the share gets a 429, like any other that does not fit.

**Cost.** Where one sender's share is under 8 KiB, which takes a budget of a few megabytes or a lowered share, such a message [holds up its server](a-full-to-device-share-blocks-a-peer.md) until either is raised.

**What remains.** A larger message that exceeds the share is still dropped. The line was first drawn at 64 KiB, with which one member's message could stop their server for good on a small budget.

**Test.** `tests/accounts/test_a_share_too_small_for_a_message.py`. Both cases were seen to fail without the fix.
