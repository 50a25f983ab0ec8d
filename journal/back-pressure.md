# Where work waits under overload

**Problem.** Nothing was refused early, and only 6 s of overload had been tried. Offered 3,600 events/s of `everyday` for 25 s, one node
on 3 cores lost nothing, but its slowest 1% were acknowledged after 42 s and readable only after 58 s. A shard serves its queue in
order, so each step of fetching a missing parent waited behind every open transaction. Memory was bounded only by the number of senders.

All runs are single, on a shared 32-core AMD EPYC machine whose speed varied by up to half.

| Option | Verdict |
|---|---|
| Refuse when busy | Reasoned only. A few seconds of errors cost ten minutes of Synapse's back-off |
| A window on each front, adapted to its calls' delay | Reasoned only. A slow log looks like overload, and shrinking the window then loses throughput for nothing |
| A fixed window on each front | Reasoned only. Divided among 24 fronts it is one transaction, which slows a busy origin at normal load |
| Strict priority for work under way | Reasoned only. In a busy room the queue is at the room's lock, where waiting costs no CPU and so looks like idleness |
| A window at the worker, counted until a call has run | Built: `cluster/lobby.py` |

The worker's window needs no estimate of delay and no division among fronts. Its weakness is a call that is stuck rather than busy, so
those stop counting when nothing has ended for 0.1 s. In the worst case it is then the plain queue that it replaced. The same run then
served 1,620/s rather than 1,221, with 34 s to the reply and 40 s to `/sync`. Part of that may be the machine.

Fronts got two smaller gates: a budget for starting requests in each turn, and a bound on parsed transactions. Neither was measured on its
own. [Overload](../docs/developers/overload.md) has the rules, and [Performance](runs-of-the-benchmarks.md#overload) the longer runs.

## Wrong guesses

- **One call from each line in turn is fair.** A send is one event and a transaction up to fifty, and a busy shard got no more turns than
  a quiet one. Its members waited over 10 s and were refused. A line now sends in 32 KiB at a turn, and the runs of a minute refused nobody.
- **The simulator's usual world would show a front's overload.** It has 60 servers, and its shard worker fills first. With one front,
  300 servers and up to 3,840 members sending at once, most trouble came before HTTP. libuv accepts one connection in each turn of the
  loop, and a client that had timed out was still given its handshake.

| One front, `--scale 0.1`, 3,600/s for 20 s | Served/s | Retries (every sample was a timeout) | Sends given up after 60 s | Front's memory |
|---|---|---|---|---|
| Before any of this (`177c5aa`) | 435 | 37,205 | 6,783 | 612 MB |
| With the queues (`d33693b`) | 505 | 38,862 | 7,630 | 465 MB |
| Sixteen accepts a turn, and no handshake for those who left (`b790679`) | 591 | 19,177 | 2,188 | 416 MB |

No run lost an acknowledged event or caused a failover.

## The line for handshakes

That left sends being given up, and we blamed the fifth of a front's time that handshakes get. Counting showed two other things.
A handshake cost 3.3 ms and not under one, as that machine's OpenSSL is set to prefer P-384, so a fifth was 60 a second. And the front
went on making 60 a second for a minute while its working connections hardly grew. Served in order, a line that is longer than its
callers' patience gives each turn to one who is just leaving.

```
python -m sim run everyday --scale 0.1 --rate 3600 --seconds 20 --warmup 0 --drain 200 --cores 2 --processes 2 --set processes.fronts=1
```

One run each, on a busy machine, with a counter in the front.

| Once someone has waited 3 s | Served/s | Retries | Sends given up, of about 18,000 |
|---|---|---|---|
| In order, a fifth of the time (`862b7b0`) | 393 | 30,998 | 4,679 |
| Newest first, a fifth (`SHARE_WHEN_LONG = 0.2`) | 726 | 10,277 | 361 |
| **Newest first, half** (`f2f03c0`) | 930 | 1,289 | 0 |

A short line keeps its order and its fifth, which is what protects live requests from a burst. A lasting flood of handshakes can now take
half of a front. The choice of curve is left to the machine's own policy.

Handshakes have since [left the loop](a-dead-nodes-clients.md), and with it these shares. The order of the line is unchanged.
