# Acknowledged to-device messages were dropped

`federation/k2_to_device_dropped` (K2), found by the project's own papers, and reproduced by an independent federation tester, a model.

**How it showed.** 71 of 600 messages to one offline device were gone, with nearly all of the class free.

**Cause.** A device was thinned at 32 MiB. When the class was short, anybody's older messages went to make room.

**Fix.** The class is the only bound. A member who does not fit gets a 429, and a member's message is never dropped for room.

**Cost.** Messages for unused devices now hold their space for all 90 days, so members can be refused until `shares.to_device` is raised or `cairn budget free` is used.

**Later,** messages over 90 days old were kept too, until the class is crowded on their shard (`reservations.is_crowded`). `tests/cluster/test_wrong_clocks.py` now crowds it, or it would check nothing.

**What remains.** A device may never return, so bounded storage must in the end drop its messages, or refuse everyone's for good. And a transaction has no error for one EDU, so with the class full a server must either lose a message or [have all its traffic refused](a-full-to-device-share-blocks-a-peer.md). Servers' messages still go then, if they have waited a day or their device hoards.

**Tests replaced.** Two asserted the thinning at 32 MiB.

**Test.** `test_a_device_keeps_all_that_its_class_has_room_for` and `test_a_members_messages_are_never_dropped_to_make_room` in `tests/accounts/test_bounded_invites_and_messages.py`.
