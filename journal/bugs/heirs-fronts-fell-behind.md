# The heirs' fronts fell behind

**Problem.** With five of twelve machines killed at 2,000/s, the longest reply took 16 to 26 s.
We read [the traced run](../toward-five-thousand.md#five-machines-are-killed-at-2000s) again, process by process.

| Seen | Likely cause | Now |
|---|---|---|
| Two sending fronts ran 75 to 240 ms late in each turn for 10 to 15 s, on about a third of a core. One took 9 transactions in 5 s, against 280 before | Every shard's backlog had 2 ms of each turn, and all requests together had 4 ms | Backlogs share 10 ms. Requests get a quarter of a long turn. The sender's pacer counts waits for a core |
| That front built 941 new sessions, nearly all after 15 s. Some others built under 200 | It accepted 16 callers in a turn, so the line of 32 that starts sharing could hardly form. Sharing also ended at 80% | After a loss, callers are shared as they arrive, until fronts are even. It accepts 64 |
| Its node then called itself starved | Its new clients crowded the machine | No starvation begins for 30 s after a loss, and dead nodes count among those spared |
| Shards kept moving, though workers' loops were at most 6 ms late | A loss lifts the balancer's threshold | Only busy heirs shed shards, and with no rest first |

**No gain has been timed.** Tests with counts cover all but the two changes to the sender and the number of accepts.

**Costs.** More connections take an extra hop for as long as they last. While a quarter of the nodes are down, or one of fewer than eight, a starved machine keeps its work.

**Found in review.** A front node has no shard worker, so it counted as down. With one, no starved machine of a small cluster was ever relieved. It now counts only while its fronts are gone.

**Tried once on five running nodes,** with sharing forced on, as `cairn up` has none. One node was killed, and 1,500 TLS clients called another. Its peers were then paused, killed and drained, one each.
It forwarded 1,687 connections in all. Each of 12,000 messages was stored once. The longest send took 4.8 s in the pause, and 6.7 s in the first surge, where the client's own CPU was the limit.

**Built, and lost.** `alternatives/quicker_starvation.patch` finds a starved machine within 5 s again. On made-up clocks, spells of 4 s then took a node out for two minutes, as brief spells had on real machines. For its first 5 s a spell looks the same as lasting starvation.

**Wrong guess.** That the balancer's rest left heirs too full. In the run of 26 s no worker averaged over 0.61 of a core.

**Left.** A new sender asks each server for its version over a second connection, whose handshake runs on the loop. Handshakes there were the second most common place of stalls, after signing the backlog.

[Later runs](only-the-senders-fell-behind.md) timed these changes together, and that connection is gone.
