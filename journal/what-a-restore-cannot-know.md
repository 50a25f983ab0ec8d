# A restore assumes the worst of what it cannot know

**Problem.** 0.5.0 took the backup's word for everything that no other server contradicted. Revoked tokens worked again, anyone could register a lost account's name, and a backup held the signing key in the clear.
Testers, models, showed each. `cairn backup --to s3://archive/cairn` also wrote that key to `./s3:/`.

| Unknown | Decision | What lost, all reasoned |
|---|---|---|
| Which tokens were revoked | Each device records how many restores had ended all sessions when it signed in. A token of an earlier count gets a soft logout, and its pusher goes | Rewriting every device: tokens would work until the pass reached them. Comparing dates: clocks are often wrong at a restore. Deleting devices: they would lose their keys |
| Which names were taken | Registration is closed until `cairn user reopen-registration` | A timer: the operator needs as long as they need |
| Whether a locked account's devices are its owner's | Their keys are hidden, and return when the device signs in. The same soft logout serves, in place of a table of tokens | Deleting them, as before: matrix-js-sdk never uploads them again |
| A newer device's keys | A server notice, at its first upload of one-time keys | A hard logout makes a new device, and destroys the old one's room keys |
| Whether we are still in a room | A notice and a warning, if no peer gives the room's tips | Leaving, which [was tried](bugs/restored-into-a-room-we-had-left.md) |

**Encryption** is libsodium's XChaCha20-Poly1305 for each file, bound to the file's name. A directory is all encrypted or not at all, and a key that is set for a plain one is refused,
so that nobody believes in encryption that is absent, and no plain backup can be swapped in. A key that Cairn makes and shows once lost: from cron nobody would see it.

**A full disk** is looked for before the restore, by the least that it must write, and again when a write has kept failing.

**Cost.** Every member types a password after a restore, and gets no pushes until then. Bots with only a token stop. `--keep-sessions` avoids both.

Old passwords return, unless the backup is a [continuous one](continuous-backup.md).

## What no restore avoids

Take two pasts with the same backup, in which every surviving party answers alike. A restore must act the same in both.

- **Names.** In one past Carol registered and was invited, in the other nobody did. The inviter's server answers no question about it, as none of our members is in its room. So a restore refuses the name in both, or in neither.
  Refusing all until someone who knows says otherwise is the best. Matrix has no message that withdraws a cross-signing key.
- **Device keys.** Only the device can sign them, no request makes it upload them again, and no other server need have fetched them.
- **Keys.** An Ed25519 signature does not yield its public key, and the largest event has no room for one. If no peer gives it, our own lost event and a forgery look alike. So every peer that has events we lack is asked for our key document (`tests/backup/test_a_key_that_a_restore_lost.py`).
- **Rooms.** In one past our last member left. In the other they stayed, and the peers refuse us for an ACL or have left themselves. Both give refusals, and leaving loses the room for good in the second.

`tests/backup/test_a_restore_is_safe.py`, `tests/backup/test_rooms_left_since_the_backup.py` and `tests/real_clients/test_devices_after_a_restore.py` assert the best behaviour.

**A second reader, a model, checked these.** They hold for a restore that lacks the writes in question, as one to an earlier day always does. They do not show that the newest backup must lack them:
a continuous backup would make all four rare, as it would `restored-credentials`. The stranger's cross-signing key had no test, and now has `tests/backup/test_a_strangers_key_is_replaced.py`.
