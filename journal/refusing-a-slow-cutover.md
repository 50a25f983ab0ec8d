# A slow cutover is refused

**Problem.** In 0.5.0 one cutover kept the checker's sends waiting for 59.8 s of the 60 allowed, and the load's for 224 s, which the checker did not judge.
Replies had been 25 to 50 s late before it began. The old fronts then held writes for up to 26 s so that the copy could catch up, and the seal came on top.
Another cutover, of twelve nodes to twelve on 14 busy cores, neither ended nor was refused.

**Decision.** A cutover adds one short pause, or none.

| Change | Why |
|---|---|
| The hold before the seal is deleted | It turned a shortage of CPU into an outage, and took reads by `POST` for writes |
| The seal needs every shard's last and present round of copying to be under 2 s | What is left at a seal is one more round. The age of the copy, which was used before, swings between one round and two, so a lucky instant passed |
| The command refuses if over a tenth of recent sends took more than 5 s | A pause adds to a backlog. `--force` overrides it, since an overloaded cluster may be moving for that very reason |
| Every wait of a command has an end | Waiting for the copy, for its reading, for a busy node's answer and for the log had none. The command also gives up an overdue attempt itself |
| A forwarded request carries the time that it has waited | Each cluster would otherwise hold it for 50 s |
| Reads by `POST` are asked again at the handover, like other reads | A parked sliding sync was left on the old cluster as an open write |
| The checker applies the 60 s to every request that touches a cutover, and to the load's events from when they were due | It had judged only its own sends |

**Options that lost,** all reasoned. Lag counted in records: it says nothing of how long a round takes when calls are slow, which was the case that was seen.
Slowing the old cluster's writes until the copy catches up: under an open load that is the same backlog as a hold, spread over more time.
A fixed limit for `cairn move start`: a large copy takes hours, so it waits for as long as the bytes left, the verified shards or the verified pages reach new bests.

**Cost.** A move that 0.5.0 forced through with a long hold is now refused. The estimate can be wrong, and the seal then still ends after 10 s.

## What no design avoids

The new cluster may serve only once it has every acknowledged write. If the old one acknowledges `w` bytes a second and the new one can take in `c < w`, the rest grows without end, and so does the pause that would drain it.
Only fewer acknowledgements change that, and senders who go on offering `w` then wait longer and longer. So no move both ends and keeps a bound on waiting.
The best is to go on serving, to say so, and to succeed once the shortage is over. `tests/move/test_a_slow_cutover_is_refused.py` asserts that.
