# Crowds of large replies passed every bound

Found by a developer, a model, with the new tests that send each route a crowd from four parties. Four members asked for 1.5 GB of replies, and read none.

| Route | Before | Cause | Fix | Now |
|---|---|---|---|---|
| First syncs | The front grew by 2 GB | A reply counts only once it is whole, and hundreds were half built | A member has four such syncs reading at a time | 430 MiB, of which 256 are unsent replies |
| Key backups | The front grew by 1 GB | A stream's maker holds its page about three times over while the client reads | It lets go of the page, as a room's state does too | Within the test's bound |
| `/messages`, `/state`, key backups, account data | The shard worker grew by over 520 MiB, the limit at which it ends its connection to the front | It made replies faster than the front took them. A read left the queue when it had run | Reads wait while their front's connection is congested. Two reads of accounts now join the queue | 15 to 46 MiB |

**Options that lost,** both reasoned. One limit on all first syncs would let those that wait for a dead shard hold up the rest. Keeping a read's place until its reply is sent would let one frozen front take every place.

Counting those copies as unsent came first. A tester, a model, then had 20 of 60 slow readers of a 10 MB state broken off.

Trickling bodies, hang-ups and silent peers showed nothing new.

**Tests.** `tests/overload/test_crowds_of_large_replies.py`, `test_a_crowd_on_every_route.py` and `test_crowds_that_wait_for_a_silent_peer.py`. They leave out the admin API.
