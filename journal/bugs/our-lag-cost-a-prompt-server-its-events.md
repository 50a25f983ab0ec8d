# Our own lag cost a prompt server its events

**Problem.** On overloaded cores, the promise checker found 1,206 acknowledged events that were never sent to a healthy server. The disk was at most 44% full, and cuts were ordered again and again.
Another starved run lost 417. Its logs were not kept, so it is not traced.

**What the record shows.** Three scripted servers share one process. The table has the median delay of their events, in seconds.

| From second | 40 | 80 | 100 | 120 | 200 | 300 |
|---|---|---|---|---|---|---|
| The first | 1.4 | 1.5 | 1.3 | 1.7 | 1.7 | 1.1 |
| The second | 1.6 | 15.5 | 14.3 | 19.8 | 63.8 | 32.8 |
| The third | 1.6 | 14.3 | 8.7 | 1.5 | 2.1 | 1.8 |

The last two got nothing for the same 7 and 12 s while the first was served, so that lag was ours. At 120 s the second was written off for a full log. Its replay stayed behind the rooms for five minutes, and cuts dropped the copies that it was owed.

**Causes.** Each was reproduced by itself, in `tests/federation/test_our_slowness_costs_no_event.py`. The logs do not say which of the first two wrote the server off.

1. A server was to blame unless the sender knew of a fault of its own: a pause, a new subscription or a busy loop. A sender that waited for slow shards knew of none.
2. An answer that a late loop had yet to see counted as the server's delay.
3. Once it was written off, nothing asked whose fault a slow replay was. With the replay held up, 15 of 120 events arrived.

**The rule.** While a server is behind, each moment is put down to the end that the other waits for. Deliveries, questions and its absence are the server's. The rest is ours, and so are four turns of our loop for each answer.
It is to blame only once we have waited 5 s longer than it has, or once its answers are 5 s overdue, as before. The balance stops at 10 s either way, so neither end can save up.

Until then it is not written off. If it is being replayed, its sender names it in each report to the shards. A cut then stops short of its replay, and its copies do not give way. The governor spares those events as it does the ones behind an open gap.
The names are stored from level 8, so that a failover opens no window. 0.7.0 skips the field and cuts as it used to.

**What lost.** These were reasoned about, and not built.

| Option | Why not |
|---|---|
| Count only the time in which our loop is idle | A full front would never blame a dead server |
| A clock that advances by a fixed step in each turn | It discounts a slow server as much as a prompt one |
| Discount by the worst recent turn | One collection of garbage would excuse every distant server for seconds. The mean over time still gives a long stall its weight |
| Never drop what a replayed server is owed | A server that trickles could stop every cut |
| Names that expire | A starved sender is the one that fails to renew them |
| Stop a cut only if its copies would not fit | Another room's cut can take their space a moment later |

**Costs.** A slow server that answers within a second holds a full log for about 5 s longer. One that takes no longer than we do can halve the speed of its replay, and so hold back that room's cuts while the room outruns it.
Past three eighths of the unused shares, other rooms' history pays for that. A cut by hand can drop less than was asked for. A sender with work in hand wakes ten times a second, to measure its lateness.

**Servers that are asked what they show.** The server that lost events was of this kind. At first a whole check counted as its time once it had lasted 16 turns of our loop. With our question held up, a cut dropped what it was owed.
Now each answer and each pause of an urgent check counts by itself, less our lateness. Once a question is in vain, or an event was dropped, the rest of the check is the server's.

| Option | Outcome |
|---|---|
| Pauses are ours | Reasoned: any server could call itself Synapse and hold a room to about 100 events a second |
| Pauses are the server's, and halve while it keeps up | Chosen. An early question that is in vain delays none of the usual ones |
| Only single answers and pauses ever count | Built. On a busy loop a server that showed nothing was not blamed, and a test timed out |

**Returns.** Time away pays off a server's earlier delays second for second, so it is protected from its first transaction. Clearing them at once would let a flapping server stay protected.

**Lateness.** It was not measured between two reports, and a delivery that had to connect was allowed no more of our turns than any other. It now gets three times as many.

**Left.** A server that was away is known to be back only when it takes a transaction, and is named in the next report, up to 2 s later, or more on a starved front. A cut that was chosen before then treats it as absent.
The busier a front is, the more of a slow server's delay passes for ours. On overloaded cores one that stored after 0.9 s held up a cut for about 25 s.

## Still open

`lagging-server-misses-cut-events`. Two later runs on starved cores, with repeated failovers, never sent 481 and 29 events to the same kind of server. In both, the loss came in three steps.

1. The server fell behind, by up to 270 s in the first run. A cut passed its events, since only a debt holds one back. The outbound log kept their bodies, and their copies found no space.
2. It went on being sent from the log, until it was written off for a full log: at 473 s in the first run, and 309 s in the second. The records do not say whose delay that was.
3. The write-off let the log drop the only bodies. In each room the replay then skipped to the oldest copy or uncut event.

So one verdict on a server, right or wrong, loses what piled up through our own outages. Reading found a second path: no debt holds a cut back until a sender has named its server.
`tests/known_bugs/limits/test_lagging_server_misses_cut_events.py` shows both, with 44 and 3 of 120 events sent.

No small fix is safe. If cuts stopped short of the log, the next one would pass the debt of a server that was judged slower. Never writing off such a server would let it hold up our members.
