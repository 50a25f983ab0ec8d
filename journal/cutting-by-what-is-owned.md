# Cutting by what is owned

**Problem.** The governor cut up to 15% too deep on small servers, and by a different amount each time. So the abuse scenario, which wants 90% of a calm run's history, failed now and then.
The engines' files counted twice, as lasting data and in the reserve for an outage, and they swell with garbage. A cut is for good, so history followed the worst reading that was ever taken.
Three calm trials of 0.5.0 kept 1,731, 1,759 and 1,846 messages.

**Choice.** No reading of a disk enters into a cut. Readings only set the pace of writes, which can be undone.

| Counted | How |
|---|---|
| Sealed rows | The sizes of parts, less the blocks that a cut has dropped or a merge has copied. So a cut shows at once, and the governor need not wait for the space |
| Lasting tables that are never sealed | A pass over their rows, plain and compressed, which takes a hundredth of a shard's time, or up to a sixth while a small budget is being flooded |
| Hot rows | A constant: half their cap, which is their mean, in each engine and in the archive |
| Logs | A constant: their reserve |

That deleted the sliding minimum of the engines' and logs' sizes, the wait for a calm cluster, the wait after each cut, and the repacking before a large one.

Two whole runs of the scenario then kept 1,821 and 1,838 messages when calm, and 1,817 and 1,847 under abuse. The largest sample of data was 273 of the 300 MB allowed, so little more can be kept.

| Option that lost | Why |
|---|---|
| A constant sixteenth of the space for engines and archives | It kept 1,973 and 2,055 messages, but leaves out unsealed tables. They take 21 MB in that scenario, and can be most of a server |
| The hot rows' whole cap, and again in the reserve for an outage | Built first. The calm trial kept 1,613 messages, fewer than before |
| A running count of unsealed bytes | Reasoned only. Each write would have to read the row that it replaces |
| Counting them in each snapshot | Reasoned only. The figure can be a day old, and too high after a deletion |
| Counting hot rows as they are | Reasoned only. They cost up to four times what they will when sealed, so history would follow their peak |

**Cost.** Garbage is no longer paid for in history, so it must be got rid of: above 86% of the space the governor has the shards seal, rewrite and replace stale snapshots.
If an engine or a log lastingly took far more than is reckoned, with every share full, sends would wait where 0.5.0 would have cut.

**Test.** `tests/budget/test_owned_bytes.py`, and `test_no_garbage_or_queue_takes_room_from_history` in `tests/budget/test_meter.py`.
