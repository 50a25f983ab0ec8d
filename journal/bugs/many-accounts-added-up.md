# What every account is assured of had no sum

**Found by** a tester of the members' pool, a model.

**How it showed.** A hundred accounts each stored 60 kB of account data, which was taken although the pool was full.

**Cause.** The assured minimum was let in unasked. Profiles, the directory's words and accounts themselves were let in by nothing.

**Fix.** The shards also sum what lies within the assurance. It holds in full until that takes 15% of the space. Then each member is assured of an equal part of what is left below 30%, which can never be used up, however accounts arrive. Profiles and new accounts are let in by the same rule.
A small write still waits for no other shard: the shard supposes that each of the others has let in as much as itself, and asks in the background.

| Option | Verdict |
|---|---|
| No assurance once the pool is full | An upgraded server that is over the pool would refuse every sign-in |
| An equal part of a fixed reserve | Accounts that come one by one take 1, 1/2, 1/3 and so on, which has no bound |
| A limit on accounts | Reserving each one's assurance leaves a 30 MB server three |

**Cost.** After such a flood a light member is assured of only a few kB, until the operator deactivates those accounts.

**Test.** The first two in `tests/budget/test_the_members_pool.py`. The first was an expected failure.

**A tester of this fix,** a model, found that key backups within their shares used up the assurance of every kind, so that 23 of 60 members could publish no device keys (`backups_end_assurance`). Backups now use up only their own, and the status warns when the assurance shrinks. `test_many_small_key_backups_leave_everyone_the_other_kinds` shows it.
