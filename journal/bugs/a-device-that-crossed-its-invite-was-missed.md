# A device that came in the instant of an invite was missed

**Found by** the developer of [the first fix](invitees-devices-went-unheard.md), a model.

**Cause.** The room announced the invitee before the invitee's shard knew to send it their changes.

**Fix.** Once that shard knows, it has the room announce them again.

**Not built.** Between servers that share no joined room, the protocol has no updates. We could send ours to an inviter's server, but Synapse drops them and sends none itself, and any stranger could subscribe to a member's devices by inviting them.

**Test.** `tests/client/test_devices_of_invitees.py`, the last.

**Verdict on that.** The specification owes updates only to servers that share a room with the user. Two stock Synapses miss the device just as two Cairns do, and both announce it at the join (`tests/membership/test_limits_of_invites.py`). So `invitees-devices-can-be-missed` is now a limit.
