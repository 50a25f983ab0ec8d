# A restore brought back a retired key, and revoked credentials

K46 and K54, from the project's own papers, reproduced by an independent tester of backups, a model: `backup/k46_restore_revives_credentials`, and
`backup/k54_restore_forks_own_events --beside`. **Fixed for the key. Open for tokens, passwords and closed accounts.**

**How it showed.** After a restore, a key that had been rotated out signed again, and three revoked tokens worked. A server that was restored beside the running one
signed events that Synapse took from both.

**Cause.** A backup cannot know what was revoked after it.

**Fix.** Every restore takes a new key into use (`own_keys.after_restore`). Peers fetch that key from whoever answers under the server's name, so while that is the old
server they refuse all that the restored one sends. The find's `--beside` now behaves, though within its 20 s the hold on sends would be enough for that.

**Cost.** Nothing reaches other servers until the name leads to the new cluster. Before, their cached keys served for up to a day. The backup's last key is published as valid until
ten minutes after the restore, even if it was retired earlier. OpenID tokens and half-finished registrations end.

**What stays, and why.**

| Credential | Why a restore cannot put it right |
|---|---|
| A revoked token | It and a good one have the same row in the backup. Ending both would sign out all 60,000 members, which breaks the promise that signed-in clients go on |
| A replaced password, a closed account | The change exists only on the lost disks. Voiding every password would lock everybody out, as the server sends no mail |
| The key in a backup | A restore needs it with nothing but the backup at hand. A passphrase would be a second thing to lose with the site |

A record of revocations kept off the site would mend the first two, but it is a second, continuous backup, and a sign-out would have to wait for it.

**Tests.** `tests/backup/test_a_key_that_a_restore_lost.py`. The expected failure for the rest is `tests/known_bugs/backup/test_k46_restore_revives_credentials.py`.

**Tests replaced.** `test_backups.py` asserted that the list of keys is unchanged: it now asserts the same keys and one more. `test_after_a_restore.py` compared a checkpoint with its signature:
it now compares the rest, and verifies the signature with the new key. Scripted servers fetch keys again when they meet an unknown ID, as real ones do.

**A bug that the fix brought,** found by reading and never released: a rotation compared the stored list with its own encoding of it, which had gained a field, so a server that had rotated under 0.4.0 could not rotate again.
It now compares the stored bytes (`test_a_list_that_an_earlier_release_wrote_can_grow`).
