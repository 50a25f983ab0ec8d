# Parity in backups

**Problem.** A disk gives no sign of a bad sector until it is read. A continuous backup reads its files once a day, so it could confirm a password for a day over a directory that a restore would refuse. Blobs are shared, so one flipped bit in one upload spoilt every kept backup. A test that flips a bit through a mapped page showed it.

No look can rule out damage just after it. But the promise is about the restore, and that can survive damage.

| Option, all reasoned but the last | Verdict |
|---|---|
| Read more often | Any interval leaves a window, and 50 GB take minutes |
| Restore without the damaged blob | It helps only for uploads, and loses one |
| Two copies of everything | Twice the space |
| Parity at the end of each file | 0.6.0 could not read the way back, and files that are there would never get any |
| Parity across files | Files are shared and deleted one by one, so each deletion would rewrite a group |
| **A second tree, with parity for each file** | Built, with the vault's Reed-Solomon code |

A file is cut into up to 32 pieces of at least 4,096 bytes, and any two can be rebuilt. A file under 8 kB is simply kept twice. Pieces are read one by one, as a bad sector fails any read that touches it. The file's own checksum judges the result.
Only a restore rebuilds. A backup still takes damage for damage, and writes the file again from the server. Whenever it reads a sound blob it renews the parity, so a new backup's files have it even if 0.6.0 copied them. Files that only 0.6.0's own backups need get none.

**A wrong guess.** I expected no test to mind that `backup.json` is rebuilt too. One edits it by hand to play 0.5.0, and the parity undid the edit.

**A regression,** found by a tester of upgrades, a model. 0.6.0 rewrites the list of backups and leaves its parity. A damaged list was then rebuilt as it had been, and a restore picked the backup before the newest. A rebuilt list now counts only if it names every backup.

**Cost.** Twice as many files and syncs, also before each confirmation. A sixteenth more space, and 4 to 16 kB for a small file. New points come up to twice as often on an idle server. None of this was timed.

**What stays** is `backup-confirms-over-unread-damage`, for damage beyond the parity. For any amount of redundancy there is a larger damage, and it may come between the last read and the reply. A backup that cannot see it acts as it does on a sound disk, so it confirms in both cases or in neither.

**Test.** `tests/backup/test_bad_sectors.py`, whose first test was the expected failure.
