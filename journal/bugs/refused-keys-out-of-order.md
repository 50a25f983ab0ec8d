# Half a second of 500s reordered room keys

`review/refused_keys_out_of_order`, found by an independent tester of these fixes, a model. It came with [another fix](one-edu-blocks-a-peer.md), and was never released.

**How it showed.** A peer refused all content for 3 s. A to-device message arrived 15 s after its successor and its event. A receipt was dropped (`review/refused_receipt_dropped`).

**Cause.** Two refusals, with the padding accepted between them, blamed the item. Padding touches nothing at the peer, so any passing fault looked like that.

**Fix.** Only a 400 or 413 is blamed at once. Other statuses are blamed in a catch-up, after all of `federation.patience`. Receipts are also kept while a catch-up runs.

**What remains.** Such a fault that outlasts the patience still reorders what it refused.

**Test.** `test_a_passing_500_changes_no_order` in `tests/federation/test_refused_items.py`.
