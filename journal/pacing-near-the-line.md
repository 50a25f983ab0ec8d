# Near the budget's line, light senders go first

**Problem.** In the `abuse` scenario, bystanders' reply p99 was 506 ms during the move's copy, with five of twelve nodes dead. The limit is 250 ms. We suspected the copy: its rate, the standby's claims, and commits that need all seven survivors.

**Method.** A temporary patch timed every reply, commit round, loop stall and wait for the budget's pace, by the second. The runs are the scenario's hostile half at full size, both clusters on one virtual machine of 32 AMD EPYC cores,
one run a cell. That machine's speed varies: the stage with no faults had a p99 of 41 ms in the first run, and 113 ms in the second.

## What it showed

Twenty seconds after the nodes were killed, and **25 s before the copy began**, the median reply went from 16 to 54 ms. Rounds stayed at 8 ms, and a sync at 1 ms.
The outage had used up most of the headroom, so the governor's pace for writes had fallen to 2 or 3 MB a second. That was enough for the bystanders several times over, but:

- **The bucket lent.** A 60 kB message went at once and left 150 ms of debt. Fair queueing chose who went next, but everyone waited for the debt.
- **Each front got a seventh.** The scripted clients of all five dead nodes had turned to the same front, which so had half the traffic.

The copy only added to that, by doubling the time of a round. A remote server's transactions go one at a time, so its next waits for both.

## The changes

| Option | Verdict |
|---|---|
| A higher least pace | Reasoned. It spends the budget's margin, and a heavy sender fills any pace |
| A second bucket for small requests | Reasoned. It needs a size and a quota, and a busy honest server exceeds any that we could defend |
| Pay every waiter a share at once | Reasoned. Eight uploads would all end late, and so all pass the 20 s for which they are held |
| **Wait for one's own tokens, which a lighter sender may take first** | Built. Only a request over 64 kB overdraws, and only such requests wait for that debt |
| **Divide half of the pace by each front's recent requests** | Built. The counts travel with the view and the heartbeat, so they cost no message. Counting bytes would reward the abuser's front |

The queue's virtual time had to become the *start* of the last request served. As its end, it ran ahead with every small request, and put them behind large ones.

Each change by itself was measured on the real bucket under a simulated clock: 100 requests of 2.2 kB a second from 30 senders, beside one who sends 61 kB without rest.

| The light senders' wait, median / p99, in ms | A seventh of 2 MB/s | The share by demand, 520 kB/s |
|---|---|---|
| The bucket that lent | 159 / 8,385 | 58 / 140 |
| The new one | 49 / 8,109 | **0 / 5** |

So neither is enough alone. In the first column the busiest light sender wants more than its fair share.

| On the cluster, in ms | Before | With both, and the [two changes to the copy](moving-by-mirroring-the-log.md#what-the-copy-costs-a-commit) |
|---|---|---|
| Reply with five dead, before the copy: median / p99 | 54 / 199 | 22 / 105 |
| Reply during the copy | 97 / 549 | 30 / 214 |
| A small request's wait for the pace during the copy, if it waited | Not traced | 0.4 / 25 |

## Wrong guesses

- **That it was the copy.** Keeping the ledgers in use halved the rounds. But a second copy with only that change, later in the same outage, had a p99 of 1,105 ms.
- **That it was the disk,** which 19 members of etcd share here. A probe's sync took 1 ms at the median all through the copy.
- The standby's claims are made on the new cluster alone, and no trace pointed at them.

## What is left

Half of the late replies now fall in one second at the start of the copy, when the standby opens its connections and fetches many small blobs, which a limit on bytes hardly slows.
Five dead nodes at 2,000 events/s, with room in the budget, are another matter, and were not run.

The full scenario passed again at da6f4eb, after `/sync`'s holds were shortened. The reply's p99 during the copy was 129 ms, and a node's highest memory 1,313 MB.
