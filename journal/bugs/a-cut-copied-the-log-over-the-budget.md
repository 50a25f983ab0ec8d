# A cut copied the outbound log over the budget

**Found by** a tester, a model: `cut_copies_log_over_budget`.

**How it showed.** One server of a busy room was down, and restarts kept it from being written off. With `history.min_age` at zero, a cut took the disk to 53 MB of 30, and a quiet room lost 47 of its 50 messages.

**Cause.** The log holds an event as a reference, so its share never filled. A cut stores the bodies that it is about to drop, and stored them all at once. They were charged to the share only later.

**Fix.** The cut charges them as it goes, and stops while the log is over its share. That is the sign on which senders write off the servers that are behind, which trims the log. Those servers get the copies that any absent one does. If the log does not shrink for 15 s, the cut fails and is tried again.

**What lost.** Weighing them like pins. The cut would have been refused until the server's patience ran out, and the room frozen meanwhile.

**The cost.** Such a cut takes a few seconds longer. Sends in shared rooms wait if the log stays full for 10 s, as they do for any full log. A cut does not wait while the shard has no sender at all, since nothing would trim the log. A cut is asked for through a front, so that lasts only until the fronts have subscribed again.

**Tests.** `tests/federation/test_cut_beside_a_full_log.py`.
