# One node's clock expired queues and transaction IDs

`known/k1_wrong_clock_drops_queues` (K1, from the project's own papers) and `record/wrong_clock_repeats_sends`, found by an independent tester with its own record of requests, a model.

**How it showed.** A node ran for under a minute with its clock weeks ahead. Acknowledged events and to-device messages on its shards were gone, and a repeated send made a second event.

**Cause.** Rows were stamped and expired by the wall clock of whichever machine owned the shard.

**Fix.** Each shard stores a clock (`cluster/shard/ages.py`). It follows the lower median of the nodes' clocks, which heartbeats now carry. It takes a step of over 15 minutes only
once that has lasted a day of running, so a single node is guarded too, and after a long stop every queue has a day to drain. A stamp is the later of the two times, and an age is
judged by the shard's own, so nothing seems older than it is. The inbox, to-device messages, parked EDUs, debts, invites, early receipts, pins, nonces, transaction IDs, uploads and history all use it.
Tokens, keys, the media cache and the deadlines for erasing stay on the wall clock.

**Cost.** A table with one row, written every five minutes, and a field in each heartbeat. For a day after a long stop or a restore, age limits count from before it.

**What remains.** A server of one node whose clock is wrong for over a day believes it. It has no other witness, and must in the end tell that from a long stop, after which age limits have to apply again.

**Option that lost.** A clock that only ever gains monotonic time. Every stop would set it back for good, so after a restore `history.min_age` and a room's age limit would be longer for ever.

**Tests replaced.** Four tests let days pass by moving the wall clock alone, which is now the fault itself. They move the monotonic clock too (`tests/rigs/time_passing.py`), and assert what they did.

**Test.** `tests/cluster/test_wrong_clocks.py`.

## 0.6.0: a clock that stays wrong

The shard's clock now remembers each jump that it accepted, and queues are aged by `ago_ms`, which leaves those spans out. So a queue gets its whole lifetime in running time, and only rows that lived through a stop wait longer.
Stamps are still dates, so no row changed. Stamping rows with running time lost: some stamps are also shown, or compared with events' dates.
Limits that are promises about dates, such as a room's `--keep` and `media.max_age`, still follow the calendar after the day of doubt.
The test that a long stop expires a queue after one day demanded the bug. Its replacement checks the exact day on which rows from before and after the jump go.
