# A late pusher kept a push key that another member had taken

**Found by** [the table of all writes](../every-write-at-every-call.md).

**How it showed.** One member's `/pushers/set` was held between its two writes. Another member took that push key. Both then had the pusher, so the phone got the first one's messages too.

**Cause.** The claim of the key and the pusher are on two shards. The second claim's removal came before the pusher existed.

**Fix.** A new pusher has its claim checked once more, and is removed if another member holds the key. This waits for level 7.

A tester then had one member renew the key while another took it, and both kept it in 10 of 40 tries. The end of the earlier pusher had released the newer claim. The check now makes that claim again (`tests/client/test_contested_push_keys.py`).

**Test.** `tests/requests/test_every_write.py`, which failed at that route.
