# Holding long-polls with a reserve

**Problem.** At 2,000 events/s twelve machines answered 6,900 long-polls a second, at about 0.9 ms each with their packets. [Holds followed load](holds-by-load.md) on a curve that settled
with half of the cores busy. Whatever else was saved would be spent on more replies.

## Choice

- **A cluster holds as if it had lost a minority.** The thresholds of load are divided by nodes over majority: 1.7 for twelve, 1.5 for three, and 1 for one or two. So a single node holds events as before.
  The hold that each reply of a round justifies grows by the same factor. At 4 ms it had kept every front at 250 replies a second or more.
- **News with no event waits at least three quarters of its hold.** It used to take the next round, however near. More of it now leaves with an event.

No reply is held for longer than before at worst, which is `sync.longest_hold`.

## Figures

They are **from a model**: the real `Pacer` on a simulated clock, with one front's share of the full world's devices. A reply costs its front 0.4 ms and the cluster 0.9, and all else is a constant.
With the constant fitted to 26 cores, the old rule gives 7,200 replies a second, where 6,900 were measured. Each cell has replies a second, busy cores, and an event's median and p99 hold in ms.

| Events/s; other cores | Before | Only the longer wait for typing | Only the reserve | Both |
|---|---|---|---|---|
| 50; 8.5 | 2,356; 10.6; 0, 3 | 2,356; 10.6; 0, 3 | 2,223; 10.5; 0, 4 | 2,139; 10.4; 0, 3 |
| 500; 11 | 10,170; 20.2; 13, 28 | 9,858; 19.9; 11, 24 | 5,030; 15.5; 61, 190 | 4,856; 15.4; 58, 171 |
| 2,000; 19.8 | 7,241; 26.3; 101, 209 | 7,007; 26.1; 95, 208 | 4,979; 24.3; 250, 450 | 4,644; 24.0; 250, 450 |
| 2,000; 13 | 10,145; 22.1; 75, 89 | 9,444; 21.5; 54, 61 | 5,066; 17.6; 250, 450 | 4,648; 17.2; 250, 450 |
| 5,000; 26 | 6,201; 31.6; 250, 450 | 5,490; 30.9; 250, 450 | 6,219; 31.6; 250, 450 | 5,491; 30.9; 250, 450 |

**The cost is latency at middling load:** about 150 ms on the median at 2,000/s. This is a trade, and no free gain. Holds adapt within a second, so the old rule also survived the loss.

Fourteen stages on one real node, at a twelfth of the world and of 2,000/s, had every answer right. Other work had filled the cores, so they say nothing of the gain: replies ranged from 4,649 to 7,132 a stage.
In the four quiet stages there, the reserve of twelve nodes raised the median from 34 and 31 ms to 55 and 127. So a quiet cluster on machines that something else has filled now holds sooner.

## Options that lost

Replies a second at 2,000/s, in the same world with fixed holds. The chosen rule gives 4,649.

| Option | Replies | Why not |
|---|---|---|
| Events too wait a whole hold each | 4,120 | 57 ms more on the mean, also at the peak, and more `limited` timelines |
| Typing and receipts wait 1 s, or 2 s | 4,004, 3,682 | It breaks the manual's bound. The benchmark does not time them, but people notice |

## Typing and receipts from members

These calls now wait for a frame that leaves anyway, as do their replies. A hint would save the reply too, but could not refuse a non-member, and a start and a stop through two fronts could swap.

Five nodes took 800 events/s on clocks slowed five times, with the change off and on in turn. Each such request caused 1.63 and 1.74 frames without it, and 0.31 and 0.39 with it.
Roll calls rose from 87 and 86 frames a second to 128 and 99, probably as a member's requests overlap more. The machine was too crowded to show a change in CPU.
