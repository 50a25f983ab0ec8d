# A crowd of reads took a shard down for good

**Found by** an independent tester under load, a model.

**How it showed.** Of 2,000 first syncs in a room of 10,000, none was answered, and the worker grew to 5 GB. A restart with 3,000 pushers did the same, while the status said healthy.

**Causes.** The admission queue took a call that had been inside for 1 s to be stuck, and let another in. Long reads that share a core look just so. Calls that a front had given up ran on.
And a pusher asked for a timeline with a filter that matches nothing, which reads 5,000 events. A new pusher's token had no era, so it passed for one from before a restore, and its rooms were read whole.

**Fix.**

- The shard says which calls are blocked, so nothing is guessed from time. Blocked calls have a ceiling too, since reads of cold history are mostly blocked.
- A line holds no more than it leaves free, and may always have one call. So neither a stalled shard nor a call that waits for another operation can hold every place.
- A free place goes to the line that holds the least. With a fixed turn of 32 calls, quick reads would wait 2 s behind each turn of first syncs.
- Members take turns within a line, with four reads each.
- A front withdraws a read that is cancelled or late, and the read stops at its next pause.
- A pusher's question reads no timeline.
- A worker's heartbeat names the shards at which somebody has had no turn for 10 s.

| One run each, three nodes on four cores | Before | After |
|---|---|---|
| 2,000 first syncs | None in 120 s, 5 GB, others' sends 20 s | All in 116 s, 259 MB, 0.3 s |
| One member with 4,000 filtered syncs open | Others' sends 15 s | 0.1 s |
| 3,000 pushers after a restart | No push in 360 s | All in 7 s |
| Setting 1,500 pushers | 35 s of CPU | 0.4 s |

**Options that lost.** A longer timer only moves the threshold. Counting every call, blocked or not, lets one room's long resolution shut out the worker's other rooms.

**A wrong guess.** Bounding calls is not enough for a read that takes several. When 1,500 members asked for `/members` of a room of 4,000, each second call queued behind all the first ones, and none was answered in 6 s.
Follow-up calls now go first.

**Cost.** Each held call carries its member's or room's ID. A crowd that arrives within 10 s is all queued, and those whose turn is over 50 s away get a 429 only then.

**Two faults of push, fixed with it.** An invite's notification lacked `membership`, without which Sygnal shows nothing on iOS, and the count left invites out.
And Sygnal answers 502 to a notification that Apple or Google refuse for good, which was retried for ever. It is now given up after a day. Giving up once others get through would drop notifications at any gateway that fails now and then.

**Tests.** `tests/cluster/test_crowds_of_reads.py`, `tests/client/test_pushers_read_no_history.py` and `test_push_retries.py`.
