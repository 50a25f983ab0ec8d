# A receipt that waited for its reader's join was dropped

`federation/k9_early_receipt_dropped` (K9), from the project's own papers, and reproduced by an independent federation tester, a model.

**How it showed.** With the origin's share of the inbox full of events, 45 receipts got a 200 and 3 were kept.

**Cause.** Receipts and events drew on the same bytes, and a receipt with no room also removed its reader's earlier ones.

**Fix.** Receipts may overdraw by a quarter of the shard's own part, which events cannot take. Earlier ones stay.

They are also kept for 30 days, as a waiting join is, where it was a week.

Past that overdraft the transaction gets a 429, so a share that is only full for a moment loses nothing (`federation/inbound/brief_refusals.py`).
That lasts a minute, and a shard does it to a server at most once an hour. On a real server with a budget of 200 MB, the 19th transaction of 100 such receipts was refused for 60 s, and a message in another transaction passed meanwhile.

**Cost.** A real server sends one transaction at a time, so all that it sends waits for that minute, and for its own back-off.

**What remains**, as `early-receipts`. After the minute they are dropped, and the log says so at level `info`. Those of a server that is not in the room are dropped at once, since strangers share their space and could hold up one another.

**Why no fix is possible.** A server can send any number of receipts for readers whose joins never reach us, and nothing tells those from joins that are only late. So any share can fill, and stay full for 30 days.
A transaction has no error for one EDU. The next receipt must then be dropped, or an older one, or all that the server sends must be refused for that long, perhaps with the very join.

**Option that lost.** Always keeping a receipt whose join is in the inbox. A reader's 20 threads can take twenty times the join's bytes, outside the share, and a join that comes through a third server is not there yet.

**Test.** `tests/rooms/test_early_receipts_in_a_full_share.py`. The two about a refusal were seen to fail without it.

**Test replaced.** `tests/federation/test_early_receipts.py` asserted the drop at a full share. It now asserts it at the end of the overdraft.
