# A restore took our own later key for a forgery

**Found by** an independent tester of backups, a model: `backup/restore_drops_state_under_lost_key`.

**How it showed.** The key was rotated after the backup. The restored server dropped its own later ban and topic, and said that it was healthy.
Listing the lost key did not bring them back.

**Cause.** The verifier counted our own name as always having its keys, so an unknown key ID of ours meant a forgery.

**Fix.** A later key's ID now holds its public half, and a 72-bit tag that only the first key can make (`federation/own_keys.py`). A restored server reads the key from the ID,
accepts what it signed before the restore, and publishes it (`federation/lost_keys.py`, table 217). Whoever could forge a tag holds the first key, and could already sign backdated events with that.

A key that an earlier release made has no such ID. Its events are unverified: state under it is kept aside, `cairn status` is not healthy, and it takes effect once the key is in `federation.old_keys`.

**Cost.** After a rotation, every event that we send is 48 bytes longer. The largest have [no room for that](long-key-ids-made-events-too-large.md), and are signed under a second, short ID.
A peer can make a room show as unverified with an event in our name, as it could in any other.

**Options that lost.** Taking the key from peers, or precautions from the unverified ban: we sign whatever is stored in our name, and
[a member's server could act as our admin](vouched-keys-forge-live-events.md). Deriving later keys from what a backup holds: a leaked backup would give every future key.

**Test.** `tests/backup/test_a_key_that_a_restore_lost.py`. Its earlier form passed on the old code by asserting that the state was missing, and is kept for keys of earlier releases.
