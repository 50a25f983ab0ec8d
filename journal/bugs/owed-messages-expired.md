# Owed messages expired while there was room for them

**Found by** a second reader of the limits' proofs, a model: `owed-messages-expire`.

**How it showed.** A room was cut after a server had been away for 31 days. No copy was kept for it, though `shares.outbound` was empty, and the log said nothing. Its path went in the same way.

**Cause.** A cut copied nothing older than 30 days, and a job dropped copies at that age.

**Fix.** Age now only sets a copy's rank. A *stale* one stays until the share is crowded, as to-device messages do. Stale paths then go first, and next our own events, from the largest room on. The loss is logged. A room's `--keep` still ends its copies, after 30 days at the least.

**What lost.** Removing the age altogether. Most rooms have a dead server, so its copies would have filled half of the share for good. A newer path gives way to any event of ours, so a server that was away for an hour would have paid for them. They would also have kept the share crowded, which drops old room keys. Those now outrank stale copies.

**The cost.** A cut of history that is over 30 days old now does the work of any other: it reads the senders, and copies up to half of its shard's part of the share. The job that drops delivered copies visits more rooms. After `cairn compact`, the copies for a dead server can stay on disk for good, until `cairn budget free` drops them. What was dropped already is on no disk.

**Tests.** `tests/federation/test_stale_copies.py`.
