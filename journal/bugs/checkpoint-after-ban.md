# A checkpoint told a banned user what came afterwards

`access/k50_banned_user_reads_checkpoint` and K50, shown by an independent tester of access, a model.

**How it showed.** `/messages` and `/sync` gave a banned user the room's latest checkpoint, with the ID of a later event and the later counts.

**Cause.** Every reader whose history ended at the cut got the latest checkpoint.

**Fix.** One who has left is referred to the earliest checkpoint that covers their departure. If that also covers later events, the signed answer has only its number and hash, as `checkpoint_ref`.
The same goes for `/event`, `/context`, relations, threads, dates and old members, and for a server that was put out.

**Cost.** Such a reader's answer has no `checkpoint`. It still commits us to one, which any member can fetch and compare.

**Options that lost.** Giving that earliest checkpoint whole still names later events. A shortened checkpoint would be a second signed one with the same number. A checkpoint at every departure costs a digest of the whole state each time, and stays for ever.

**Test.** `tests/client/test_checkpoints_after_leaving.py`, which fails without the fix, and the case for a server that was put out in `tests/federation/test_sending_transactions.py`. The checker's `fresh` no longer excuses a checkpoint's extremities (T6).
