# One exchange on each node

## The problem

Twelve 4-core machines spent about 24 cores and 200,000 packets a second whatever the rate ([where the time goes](where-the-time-goes.md)). Most frames between processes are rounds and beats:
25,000 a second at 2,000 events/s, and only 41,000 at 10,000/s. Each pays for TLS, system calls, a wake-up and often a bare acknowledgement. On those machines a packet also cost about 120 µs of kernel and tunnel.
Holding work in each process had reached its limit, as 60 processes have too many pairs for a hold to fill.

**The roofline** is one packet for each pair of machines and direction in each tick: 12 × 11 × 125 = 16,500 a second at 8 ms, at any rate. Twelve prototypes in real time sent 16,514 segments a second, and all but 9 had data.

## What was tried first

A prototype ([its patch](exchange-prototype.patch), which is unsafe) ran twelve nodes at 5,000/s on slowed clocks. Each row is a stage of 4 or 5 s, and differences under 1.5 cores are noise.

| | Cores | Internal writes/s | Reply p50 / p99, ms |
|---|---|---|---|
| 0.7.0, three stages | 22.5–25.2 | 33,000 | 33 / 142 |
| Only the local ledger, as an unsafe bound | 21.1 | 19,200 | 30 / 116 |
| No exchange, and rounds 48 ms apart | 18.6 | 24,000 | 68 / 190 |
| **The exchange, for frames only** | 20.5 | 18,000 | 47 / 142 |
| The exchange with a native ledger, four stages | 18.0–20.2 | 18,000 | 48 / 148 |
| That, with a tick of 5 ms | 20.2 | 28,000 | 38 / 98 |
| That at 8 ms, with fronts that wake only on the tick | 17.4 | 18,000 | 61 / 184 |

On twelve real machines at 2,000/s, the prototype with its native ledger took busy cores from 34.6 to 28.3, and counted packets from 185,000 to 130,000.
Longer rounds save as much CPU, but few packets, and cost twice the delay. Naps in fronts cost 13 ms for a gain within the noise.

## What was built, and its own gain

[The design](../docs/developers/exchange.md), for frames only: appends to ledgers rode as ordinary frames. Twelve nodes with two workers and two fronts each shared 24 cores of one machine, and ran `everyday --scale 0.05` in stages of 10 s.
The two builds took turns, three times each, with default settings. The host was noisy, and worst in the first run without the exchange.

| | Without | With |
|---|---|---|
| 50/s: reply p50, ms | 9, 10, 7 | 10, 8, 8 |
| 2,000/s, second stage: CPU for an event, ms | 8.4, 8.3, 8.1 | 7.4, 7.8, 6.8 |
| All TCP segments, thousands a second | 43–51, 67–69, 73–79 | 33–42, 32–38, 35–46 |
| Reply p50, ms | 102, 27, 20 | 49, 66, 40 |
| Reply p99 | 543, 164, 78 | 162, 234, 129 |
| `/sync` p99 | 763, 368, 310 | 467, 522, 449 |
| 4,000/s: CPU for an event | 5.5, 5.1, 4.8 | 4.8, 4.8, 4.5 |
| Reply p99 | 6,751; 1,000; 188 | 560, 582, 284 |

So it halves the packets, clients' and etcd's included, and saves 6 to 15% of the CPU on loopback, where packets are cheap. The longer beat of pushes is part of that, and was not measured apart.
**It costs 20 ms on the median reply, and about 100 ms on `/sync`, while it ticks.** On the quietest host the build without it held the limits at 4,000/s, and the build with it missed them. Where CPU is plentiful, `processes.exchange_tick_ms = 0` is quicker.

## Choices

- **No message that switches paths.** The prototype ended each path with one, so the socket waited for the exchange, and a lost link closed every connection. Numbering all frames, and sending the kept ones again before anything else goes by the socket, covers loss, large frames and the end of ticking with one rule.
- **A quiet cluster's frames do not use the exchange.** Forwarding at once would add two wake-ups to each frame and save nothing.
- **Half of the nodes must wish,** and not any one. Otherwise one import or one hot room would delay every reply, and a chain of calls that ticks slow down would switch them on and off.
- **One length of tick.** At 4 ms, twelve nodes send 33,000 packets a second, which is no fewer than without.
- **Only from six nodes.** Three prototypes' median reply went from 21 to 46 ms, and few pairs have few packets to save. The bound itself is a guess: nothing between three and twelve was measured.
- **Withdrawals go by the socket.** On the path, a paused process could have read a call from one way before its withdrawal from the other. Resetting every link that retransmits would be simpler than recalls, but hosts that stall cause such timeouts often.
- **OpenSSL's functions are declared by hand.** Its headers are often missing, and fetching them needs Debian. Python's `ssl` on the exchange's thread would need the interpreter's lock for every packet.
- **Python dials and accepts.** The prototype looked up names on the ticking thread, and checked certificates only when dialling.
- **Frames within a node stay direct.** They cost no packet.

## Faults

With ticks forced on, the promise checker passed on five nodes with kills, pauses, partitions, slow and cut links, power cuts, and nodes added, erased and removed. It passed a move between two clusters of three.
A cluster of the real 0.7.0 was upgraded, taken back and upgraded again while its newer nodes ticked.

One run did not pass. Two clusters of five shared four saturated cores for a move. The copy took 245 s, the old cluster took 72 s to heal against a limit of 60, and the run was ended before its audit.
It was not repeated without the exchange, so the shortage of CPU is only the likely cause.
