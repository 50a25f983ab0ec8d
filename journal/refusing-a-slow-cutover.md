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

## The move's own cost

With refusals in place, seed 301 (`--hosts --everyday 50`, five nodes to five, with the load, on four cores) had not cut over after seven minutes of tries. Part of the shortage was the move itself.
Each of 48 shards read both logs and committed to one in every round, and during a cutover every process polled its log 40 times a second.
A worker's shards now follow in step and share reads and commits, the copy applies records without reading them back, and a poll rests four times as long as it took. These were not measured apart.

| Run, once each, on four cores of a busy machine | Result |
|---|---|
| Five nodes to five, 48 shards, 150 events/s, on 0.5.0, by a tester | The cutover took 78 s, and held a send for 31 s |
| The like, now | 6 s, and 2.4 s |
| Three nodes to three, at the least budget, 500 events/s of 4 kB while the governor cut, before the sharing | The first cutover passed, in 8 s. The longest send took 2.5 s |
| Seed 301, now | **It still did not move,** and was stopped after two minutes of refused cutovers. Requests waited up to 29 s before the move, 88 s during the first pass (`copy-slows-serving`), and 24 s during the tries |
| Seed 301, twice, by a second tester | Both moved, by a plain cutover. The load's replies took up to 19 and 14 s, and other requests 48 and 40 s, the latter by [a bug](bugs/sliding-sync-hung-at-a-handover.md). **Both failed the checker,** as servers got children before parents. In the first, one was never sent 12 events |

A test of `copy-slows-serving` put a single node and a standby of three on one core, under an open load. It could not tell a move from none, and was not kept.
At 35% of the measured capacity nothing waited. At 50% sends waited 6 and 7 s with a move, and 4 and 7 s without. At 70% they waited 46 and 64 s, and 32 and 47 s.

[Cheap moves](cheap-moves.md) has what was done next.

## No seal over a backlog

On overloaded cores the checker still charged cutovers with waits of 126 and 220 s, and a third run stalled. The first guess was a long seal. The records say otherwise:

| Run | Where the time went |
|---|---|
| Seed 3301, 126 s | An old node was killed 62 s before the seal. At the seal, transactions had been open or repeated for up to 58 s, while the median send took under 1 s. Most requests were answered 10 to 15 s after the seal. The new cluster needed about a minute to work off the oldest |
| 220 s | Peers' queues had grown since an earlier fault, and were already a minute behind when the cutover was asked for. No single request took over 48 s |
| Seed 7342 | The cutover was refused. One shard stayed overloaded for minutes beside the copy, so this is `copy-slows-serving` or plain overload |

So the fault was to seal at all. The check of late replies counted only finished requests, took a share of them, counted a request that its sender gave up on as quick, and ran once, up to 30 s before the seal.

Each front now knows its longest wait (`move/waits.py`). That counts open writes, adds up the repeats of one write, and adds up a server's run of full transactions, though to no more than the age of their events. ([Dates were later dropped](bugs/a-busy-peer-barred-cutovers.md).)
The command waits for that to be under 10 s. The front that drives the cutover asks again once the new cluster is ready, before any owner leaves its ledgers, and gives the attempt up instead of sealing. The exhaustive search includes that step.

**Options that lost,** all reasoned. The age of events alone: a peer that was away for a day, or has a wrong clock, would bar every cutover. Every open request: a join waits for other servers, and a long poll for news.
A higher percentile: the bound is on each request.

**Cost.** One sender who is being held back bars a cutover. The refusal names that sender, and `--force` goes on.
A front sees only the repeats that reach it, so with many fronts it learns of a backlog later. Nothing predicts how fast the new cluster will work off the pause's own queue: in seed 3301 sends that began just before the seal took up to 42 s.

Before the change, seed 3301 passed on four cores of its own, with 18.6 s. On two cores beside a busy loop, requests waited for minutes before any move had begun. Neither run reproduced the seal over a backlog, so its test holds one send instead.

## Eleven refusals in a row

After that change, all 11 cutovers of a run of seed 3301 were refused, for a wait of 84 s. That run's record and options were not kept, so two more runs logged every refusal. They and a later run showed three ways to such a figure. Which it was is not known.

| Sender | What happened |
|---|---|
| The checker's flooder | Its share of the disk is full, so it gets a 429 every 3 s for the whole run. The times of those were added up, with no end: to 13.5 s over three fronts in 95 s, and on full cores to 103 s in four minutes. **Counted wrongly** |
| A member, at `--everyday 150 --press` on four cores | Sends were open for up to 59 s and then put off, while the outbound log was full and a shard overloaded. The cutover rightly waited, and named 88 s |
| Busy peers, in seed 5101 on three full cores | Their queues of transactions never emptied. Refusals named 66 to 141 s, and by the checker's own record events were up to 55 to 111 s late in each of those minutes. So these were right too |

A refusal within 5 s now ends a wait. Later ones still add up, and so do requests that their senders gave up on. A busy shard refuses at once too, but only while older calls are open, and those count.

**Options that lost,** both reasoned. Reverting the check brings back the seal over a real backlog. Marking each refusal as the sender's fault or ours touches about thirty places, and one that is missed bars moves again.

Every run, of `python -m sim.promises local --nodes 3 --everyday 50 --seed SEED` on a busy machine. The seeds were fixed beforehand. "The sign" is [a change to the copy](cheap-moves.md#the-new-sign-of-lateness-lost-too) that was then dropped.

| Build | Seed | Cores | Cutover commands | Longest wait in a cutover | Verdict |
|---|---|---|---|---|---|
| Before | 3301 | 4 | One refused, then moved | 16.5 s | Passed |
| With the sign | 3301 | 4, shared with another run by mistake | Refused after 43 and 25 s, then moved | 33.4 s | Passed |
| With the sign | 7342 | 4 | Moved | 11.4 s | Passed |
| With the sign | 5101 | 4 | Moved twice | 16.0 and 9.7 s | Passed |
| With the sign | 7342 | 2 | Refused after 99 and 80 s | | Stopped |
| Now | 3301 | 3 | Moved | 25.6 s | Passed |
| Now | 7342 | 3 | One seal ran out during the fault, then moved | 27.6 s | Passed |
| Now | 5101 | 3 | Moved once. The second move was refused 8 times, each after 51 to 76 s | | **Stopped** after 14 minutes, with no verdict |
| Now | 7342 | 2 | Not reached | | **Failed:** `start` had not ended in the checker's 300 s |

On two cores the copy was still gaining a little, so `start` went on waiting. It gives up only after 90 s with no gain.

## What no design avoids

The new cluster may serve only once it has every acknowledged write. If the old one acknowledges `w` bytes a second and the new one can take in `c < w`, the rest grows without end, and so does the pause that would drain it.
Only fewer acknowledgements change that, and senders who go on offering `w` then wait longer and longer. So no move both ends and keeps a bound on waiting.
The best is to go on serving, to say so, and to succeed once the shortage is over. `tests/move/test_a_slow_cutover_is_refused.py` asserts that.

**A second reader, a model, checked this.** It holds for `c < w`. It does not cover a copy that keeps pace with rounds of over 2 s, as over a slow link: that move can end with a bounded pause, and was refused for ever.
So `--long-pause` accepts rounds of under 15 s, and seals for up to 30 s, which is two of them. It is off by default, and apart from `--force`, since late replies and a long seal together come near 60 s.
