# A restore passed over a newer backup, and revived its passwords

**Found by** a developer, a model, reading [the carrying of credentials](an-earlier-restore-revived-credentials.md).

**How it showed.** With the newest backup damaged, or from after another restore, `cairn restore --at` succeeded with older passwords. It said so in its last line, when the directory was ready to start.

**Cause.** A backup that could not be used was only a warning.

**Fix.** The restore refuses before it writes anything, names those backups, and says which `--credentials-from` or `--old-credentials` goes on without them. A backup of another history is opened, and stops the restore only if its accounts, sign-on links or registration tokens differ. The accounts are named.

| Option that lost, both reasoned | Why |
|---|---|
| Merge the two histories | The backup from which they parted may be gone. With an earlier one as the base, the older password can win |
| Lock every account in doubt | With a damaged backup that is everyone, in the middle of a disaster |

**Cost.** A script that restores with `--at` past such a backup now fails until it has one of those options.

**Test.** `test_only_a_sound_backup_that_follows_from_it_is_believed` in `tests/backup/test_an_earlier_backup_gets_newer_credentials.py`. It used to assert the success that is now refused.
