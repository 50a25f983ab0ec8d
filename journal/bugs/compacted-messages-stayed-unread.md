# Compacted messages stayed unread, and receipts on them moved back

**Found by** an independent tester, a model: `reports/unread_count_stuck_after_compaction`, `reports/receipt_moves_back_to_compacted`.

**How it showed.** A count stayed after its messages were compacted, and no receipt cleared it. A receipt on a compacted event replaced a newer one.

**Cause.** Cached alerts outlived the cut, and a receipt on anything but a held event took the old receipt's position.

**Fix.** Alerts behind the cut are left out. A compacted event's position comes from its record, and that of the cut's notice from the cut. A receipt on an
expired event or another notice replaces none.

**Cost.** None. A session that is running keeps its count until a receipt or the shard's next answer.

**Test.** `tests/client/test_unread_counts.py`.
