# A receipt that waited for its reader's join was dropped

`federation/k9_early_receipt_dropped` (K9), from the project's own papers, and reproduced by an independent federation tester, a model.

**How it showed.** With the origin's share of the inbox full of events, 45 receipts got a 200 and 3 were kept.

**Cause.** Receipts and events drew on the same bytes, and a receipt with no room also removed its reader's earlier ones.

**Fix.** Receipts may overdraw by a quarter of the shard's own part, which events cannot take. Earlier ones stay.

They are also kept for 30 days, as a waiting join is, where it was a week.

**What remains.** Past that overdraft they are still dropped. A transaction has no error for one EDU, and refusing it would hold up all that the server sends, perhaps the very parent that the join waits for.

**Test.** `tests/rooms/test_early_receipts_in_a_full_share.py`.

**Test replaced.** `tests/federation/test_early_receipts.py` asserted the drop at a full share. It now asserts it at the end of the overdraft.
