# Acknowledged to-device messages were dropped

`federation/k2_to_device_dropped` (K2), found by the project's own papers, and reproduced by an independent federation tester, a model.

**How it showed.** 71 of 600 messages to one offline device were gone, with nearly all of the class free.

**Cause.** A device was thinned at 32 MiB. When the class was short, anybody's older messages went to make room.

**Fix.** The class is the only bound. A member who does not fit gets a 429, and a member's message is never dropped for room.

**Cost.** Messages for unused devices now hold their space for all 90 days, so members can be refused until `shares.to_device` is raised or `cairn budget free` is used.

**Later,** messages over 90 days old were kept too, until the class is crowded on their shard (`reservations.is_crowded`). `tests/cluster/test_wrong_clocks.py` now crowds it, or it would check nothing.

**Tests replaced.** Two asserted the thinning at 32 MiB.

**Test.** `test_a_device_keeps_all_that_its_class_has_room_for` and `test_a_members_messages_are_never_dropped_to_make_room` in `tests/accounts/test_bounded_invites_and_messages.py`.

## What no server can avoid

A device that has not synced for some time may return tomorrow or never, and the server cannot tell which. Other servers go on sending it encrypted messages, which cannot be merged or made again. So their sum passes any bound.
At that bound a transaction with one more arrives. Its answer has no error for an EDU, and its sender repeats it, ahead of everything else, until it gets a 200.
Never answering 200 cuts off every room of that server for as long as the device stays away, which may be for ever. Answering 200 loses that message or an earlier one. No third answer exists.
Unlisting an idle device only slows this, since a sender may address any device.

For a message of our own member the server can refuse, and does. But if nothing old ever went, devices and servers that never return would in the end hold the whole share, and every member would be refused for good.
The best is to drop only when space is short, the oldest first, at the cost of [whoever holds most](a-full-to-device-share-blocks-a-peer.md). `tests/accounts/test_bounded_invites_and_messages.py` and `tests/federation/test_parked_messages_expire.py` assert that.

A second reader, a model, checked this. The proof holds for absent devices. The server fell short of the best, as slow devices lost messages too and nobody told the member. Both are fixed.
