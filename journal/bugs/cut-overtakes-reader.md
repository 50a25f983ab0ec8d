# A cut took messages that an online member had yet to fetch

`known/k13_cut_overtakes_online_member` and K13, shown by an independent tester of the known bugs, a model.

**How it showed.** After a restart, `cairn compact --keep-newest 20` left a member who was ten seconds behind with 20 of 300 messages. The gap was marked.

**Cause.** `--keep-newest`, `--older-than` and a room's `--keep` replaced `history.min_age` outright.

**Fix.** No cut takes what arrived in the last 30 minutes, or within `history.min_age` if that is less. The age is by the shard's clock, which leaves out a stop of over 15 minutes, so members have had at least 15 minutes of service.
The longest lag that a trial has shown is 626 s. The command says that it spared them, and `--at-once` takes them too.

**Cost.** A script that must cut fresh messages needs `--at-once`. The fault trials now give it, so that cuts still overtake their readers.

**Option that lost.** Following each reader's position. Only fronts know it, and they forget it in the very faults that put readers behind. A reader who may be any distance behind would also hold the disk without bound.
One who is further behind is offline, as far as a cut goes, and gets the marked gap.

**Test.** The case for compacting by hand in `tests/budget/test_governor.py`. It asserted that fresh messages are cut, and now asserts that they are cut only with `--at-once`. It fails without the fix.
