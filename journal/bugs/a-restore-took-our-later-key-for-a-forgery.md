# A restore took our own later key for a forgery

**Found by** an independent tester of backups, a model: `backup/restore_drops_state_under_lost_key`. **Fixed in part.**

**How it showed.** The key was rotated after the backup. The restored server dropped its own later ban and topic, and said that it was healthy.
Listing the lost key did not bring them back.

**Cause.** The verifier counted our own name as always having its keys, so an unknown key ID of ours meant a forgery.

**Fix.** Such an event is now unverified. State under it is kept aside, `cairn status` is not healthy, and it takes effect once the key is in `federation.old_keys`.
In a join's answer and the history before it, where a room's servers may vouch for keys, it is still a forgery.

**Cost.** A peer can make a room show as unverified with an event in our name, as it could in any other.

**What stays.** Until the operator lists the key, the room differs from its peers, and the ban has no effect. The find therefore still shows without `--listed`.

**Options that lost.** Taking the key from peers, or precautions from the unverified ban: we sign whatever is stored in our name, and
[a member's server could act as our admin](vouched-keys-forge-live-events.md).

**Test.** `tests/backup/test_a_key_that_a_restore_lost.py`.
