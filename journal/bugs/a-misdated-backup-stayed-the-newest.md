# A misdated backup stayed the newest

**Found by** an independent tester of the operator's tools, a model: `operations/misdated_backup_stays_newest`. An earlier one had suspected it.

**How it showed.** One backup was taken under a clock that ran two days ahead. `cairn restore` then took it for the newest, and left out all that four later backups held.

**Cause.** Backups were ordered by their names, which are the time on the machine that took them.

**Fix.** `points/.order` lists them in the order of writing. The default of a restore and the pruning both go by it. Backups of earlier releases come before all that it lists.

**Cost.** One small file, which earlier releases ignore. If it is lost or damaged, names decide until the next backup.

**Options that lost.** Dating each backup after the last would carry one wrong date into all later ones, and a restore uses that date. A number inside each backup cannot place one that is damaged.

**Test.** `test_the_newest_backup_is_the_last_taken_whatever_the_clock_said` in `tests/backup/test_backups_stay_true.py`. It failed without the fix.
