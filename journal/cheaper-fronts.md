# Making the fronts cheaper

**Problem.** At 1,000 events/s of `everyday` the fronts of `9965a86`, just after the first version, used 2.8 cores, and at 500/s they
used the same. A cost that does not follow the load belongs to wake-ups, not to events. In the samples,
the lines that call Granian held a sixth of the interpreter's time, and its threads used a fifth as much
CPU again as the main thread.

We made three changes, and then undid each on its own, as well as the older hold on `/sync`.

```
python -m sim run everyday --cores 8 --processes 6 --scale 0.02 --rate 1000 --seconds 7 --warmup 2
```

Commit `6a05902`, one node, a 32-core AMD EPYC virtual machine, Debian's Python. Two variants ran at a
time, on separate cores. There were two rounds, and the host was busier in the second. Every answer was
right.

| Variant | Cores of the fronts | CPU for each event, ms | `/sync` p50, ms | Remote p99, ms |
|---|---|---|---|---|
| As it is (twice a round) | 1.8, 2.0; 2.1, 2.3 | 3.3, 3.7; 3.9, 4.3 | 103 to 119 | 941 to 2,202 |
| Granian with ASGI | 2.7; 3.1 | 4.4; 5.1 | 108; 116 | 1,209; 1,020 |
| Send to servers at once | 2.4; 2.8 | 4.0; 4.6 | 106; 159 | 432; 560 |
| Send internal messages at once | 2.1; 2.3 | 4.0; 4.2 | 101; 102 | 886; 711 |
| Answer `/sync` at once | 3.5; 3.9 | 5.1; 5.8 | 22; 39 | 1,221; 1,000 |

## The HTTP server

The trial of libraries had Granian level with the others, but it kept 64 connections saturated, so no
thread ever slept. Real requests come one by one. Each then woke the event loop, and each read of a body
and write of a reply woke a Rust thread. Calling llhttp on the event loop itself needs no hand-off, keeps
the raw path, and saves about 30% of the fronts' CPU. It also ends our use of Granian's private classes.

The price is 400 lines of our own to keep requests in order and in bounds, no HTTP/2, and, by the trial
of libraries, about 50 KiB for a parked TLS connection rather than 20 and a dearer handshake. A reverse
proxy can restore HTTP/2. The old server is `alternatives/granian_server.py`, and last ran at the tag
`first-version` and, swapped in, at `6a05902`. Uvicorn was not tried in the server.

## Sending at once, or lingering

Lingering saves a fifth of the fronts' CPU and costs about 0.6 s at the 99th percentile, against a limit
of 3 s. The first rule made the wait proportional to the number of waiting destinations, so a quiet
server delayed a single message to twenty peers for no gain. Now a front has credit for 100 transactions,
earns 20 a second, and lingers only once that is spent. `bulk` sends nothing, so it cannot tell them apart.
Sending at once is the same code with unlimited credit.

## Sharing frames

Pushes, incoming EDUs and reads of the outbound log now wait up to 50 ms for a frame to share. Any urgent
message takes them along, so order on a connection is unchanged. We expected this to be the largest gain.
On one node it is barely outside the noise: 0.2 cores on the shards. The number of connections grows with
the square of the cluster, so it should matter more on twelve nodes; that was not measured.

## Pushing to fronts, or a home front for each member

Only pushing was built then, on the reasoning that clients keep their connection. [Later runs](home-fronts.md) compare three ways.

## Faults found on the way

- A front's lease could lapse between following a user and reading the answer, and a good token then got
  a 401. It showed once in 2,000 sends on a starved machine.
- A poll left from before a change of fronts could hide the others from the outbound log for 15 s.
- Twice, in runs with one room that began within seconds of the server's start, remote delivery stalled
  for about 5 s. One was after that fix. Twelve attempts, eight of them on a later build, did not repeat it, and its cause is unknown.
- Under threefold overload a room stopped for good, as the scripted servers had forgotten the parent that
  Cairn asked for late. They now keep 50,000 events. Cairn rightly kept the children, but asked again and
  again, about 1,300 requests a second in all; [it now backs off](gaps-side-by-side.md).
