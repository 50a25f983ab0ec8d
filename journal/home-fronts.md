# Which front answers a `/sync`

**Problem.** A room's owner pushes each event to every front that has one of its readers. In the full `everyday` world on
24 fronts, that is 7.8 fronts for the mean event, and 21 to 24 for the three busiest rooms (computed from the world, seed 1).
It assumes that a device stays on one front. Behind a proxy it does not, even on one node, since the kernel deals each
connection to any front. Every front then comes to follow every room, and to build every device's session.

Three ways were built. All three still push to the front that holds the session; they differ in which front that is.

| Option | A `/sync` is answered by |
|---|---|
| No routing | The front that it reaches |
| Member | A front chosen by hashing the user ID. Any other passes it there |
| Issuer | The front that issued its token. Any other passes it there, until the device comes to it three times in a row |

## Measurements

```
python -m sim run everyday --rate 300 --scale 0.05 --cores 4 --processes 1 --seconds 15 --warmup 10 \
    --set processes.fronts=12 --set processes.shard_workers=4 --set sync.prompt_replies_per_second=25 \
    --set sync.home=none|member|issuer [--roaming]
```

`bulk` was offered 2,000/s. Commit `2753660`, one node on 4 cores of a shared 32-core AMD EPYC machine, **one run each**. Every
answer was right. The counts are for each second, over all fronts, from counters patched in for these runs. For devices that keep
their connection, no routing and Issuer take the same path, so one run stands for both.

| `everyday` | Updates pushed | Shard calls to catch up or follow | Frames sent by fronts | CPU an event, ms | Reply p99 | `/sync` p99 |
|---|---|---|---|---|---|---|
| Own connections: no routing, or **Issuer** | 5,172 | 29 | **877** | 10.8 | 57 | 618 |
| Own connections: Member | 5,123 | 26 | 1,853 | 10.6 | 58 | 631 |
| Roaming: no routing | 11,249 | 974 | 1,518 | 12.5 | 256 | 657 |
| Roaming: Member | 5,162 | 78 | 1,952 | 11.1 | 59 | 631 |
| Roaming: **Issuer** | 5,630 | 193 | 2,009 | 11.6 | 61 | 625 |

| `bulk`, roaming | Updates pushed | Shard calls | Memory, GB | CPU an event, ms | Reply p99 | `/sync` p99 |
|---|---|---|---|---|---|---|
| No routing | 23,885 | 139 | 2.8 | 0.92 | 97 | 244 |
| Member | 1,982 | 2 | 2.0 | 0.83 | 77 | 225 |
| **Issuer** | 3,340 | 66 | 2.1 | 0.93 | 81 | 246 |

CPU on this machine varied by up to half between runs of one program, so it separates none of these. It is high throughout because 17
processes share a light load. The counts do not depend on the machine.

So `everyday` was run again on three virtual machines of 4 cores that ran nothing else, each taking the variants in another order, with
`--rate 200 --scale 0.03 --cores 3 --warmup 8`. Each machine was still one node: nothing here was run on a cluster of twelve.

| `everyday`, each run | CPU an event, ms | Reply p99 | Limits |
|---|---|---|---|
| Own connections: no routing, or **Issuer** | 11.4, 12.5, 12.8 | 45, 58, 74 | Held |
| Own connections: Member | 11.5, 12.9, 14.5 | 49, 72, 99 | Held |
| Roaming: no routing | 15.4, 18.8 | 711, 3,126 | Missed. A third run gave no result within its 85 s |
| Roaming: Member | 13.1, 13.2, 14.3 | 74, 80, 112 | Held |
| Roaming: **Issuer** | 11.6, 14.3 | 41, 89 | Held |

## Choice

Issuer. Member is a little better for devices that roam, but more than doubles the fronts' frames for those that do not, and on real
machines [cost follows packets](fewer-packets.md). No routing doubles the pushes for roaming devices, and multiplies them by twelve in
`bulk`. It would be worse still for quiet devices on 24 fronts, whose sessions expire between two visits to the same one (reasoned).

Issuer pays for its own mistakes: a roaming device is adopted when it reaches one front three times by chance, and once in 500
requests on purpose, so that new fronts gain a share. That is the gap between it and Member above. Member is
`alternatives/member_homes.py`. It and no routing last ran at `2753660`.

## Wrong guesses

- **That a home for each member would cut the pushes of a busy room.** It does not: 5,123 against 5,172. A room's members hash to all
  fronts just as their connections land on all fronts. Only homes chosen by shared rooms, or fewer fronts that answer syncs, would cut
  them, and both add the hop to every request. Neither was built.
- **That the simulator's members stood for real ones,** which is why routing was first dismissed without a run. They keep a connection
  each. The deployment that the manual recommends for HTTP/2 does not.
- **That an unchanged token shows a device has stayed.** An idle device keeps its token wherever it goes, so the rule also needs the
  next request to come within 10 s.

Sliding sync is not routed, and neither is `/messages`. A roaming device's gaps are therefore filled by the shard.
