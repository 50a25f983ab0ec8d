# Fronts with roles

## The problem

On a full machine, replies to writes were late although the shard answered in time. With one busy room, writes waited up to 1.1 s in a front's admission queue,
while its loop was at most 59 ms late. They shared that loop with long-polls and sending, whose limits are 1 s and 3 s, against 250 ms for a write.

The floor for a reply is the front's own 1 to 2 ms and the shard's commit. All that a front adds to this is waiting, so the aim was a shorter tail, not less CPU.

## What was tried first

A trial ran three nodes at 400 to 460 events/s on four cores that were 90% busy, with the variants in turn.

| Variant | Reply p99 in each stage, ms |
|---|---|
| Every front does everything | 210, 259, 272, 278, 292, 432, 454, 501 |
| Polls are charged eight times more | 246, 445 |
| A heavy sender sits out for at most 20 ms | 194, 402 |
| Writes skip the queue | 142, 164, 216, 292 |
| One front each for writes, polls and sending | 149, 167 |
| **The same, at niceness 0, 8 and 12** | **105, 121, 136, 162** |
| The same, with polls and sending in the idle class | 73, 75, but a front starved for 0.9 s |

The trial moved each connection to the right front, with its TLS keys, and so handled TLS records itself. We will not ship that.
It also parked slow transactions on another shard. That helped when one worker was stopped at times (a p99 of 95 to 108 ms against 262 to 371), gained nothing on twelve machines, and weakened two guarantees.
The code of both is in [alternatives/moved_connections_and_parking.patch](alternatives/moved_connections_and_parking.patch). It is an extract from the trial on 0.7.0, for reading.

## The design

- **A role follows from a front's number,** on nodes with three or more. So the list of live fronts already says who does what, and no message changed. Who sends, and who has each duty, must be agreed, so those wait for level 8.
- **Polls have ports of their own,** inside the node's internal block. Ports next to 8008 and 8448 could have been in use, and would have stopped an upgraded node.
- **The public ports belong to the fronts for writes, which pass syncs on** by the call that roaming devices already used. Had every front kept those ports, a deployment without a proxy would have had two thirds of its writes at low priority.
  Lowering a front's priority only once its own port is used was rejected too: without root that cannot be undone, and a health check would set it off.
- **A missing front's work falls to the others** on its node.
- **Four cores get three fronts,** if there is memory for them. The third costs about 130 MB.

## The rule that held writes

Senders take turns by deficit round robin, and only turns paid a sender's debt, at 1 ms each. A server has one transaction in flight, so the longer it waited, the larger its next one was, and the more turns it sat out.
This ran away until it met the cap of 1 s, which fits the 1.1 s that was seen. Now the clock also pays, at a quarter of the process's time.

The longest wait in ms, in the model of `tests/node/test_turns_of_a_busy_server.py`, where 30 light senders keep the front full:

| The server's events a second | 20 | 50 | 100 | 200 | 500 | 2,000 |
|---|---|---|---|---|---|---|
| Before | 60 | 180 | 930 | 900 | 870 | 930 |
| After | 30 | 30 | 30 | 30 | 30 | 570 |

The trial's cap of 20 ms should have cured this too, yet gave 194 and 402 ms. So this rule is not the only cause on a front without roles, where waiting requests may get only a third of the loop.

## Measured

One node ran `everyday --scale 0.04` on two cores, with one shard worker, in stages of 10 s. The three variants ran side by side on other cores, and two builds took turns.
At 1,000/s the cores were about 90% busy. At 2,000/s every variant fell behind. No report had a wrong answer.

| Reply p50 / p99 at 1,000/s, ms | Roles alone | With the queue's fix, newest hints, and rests of 25 ms |
|---|---|---|
| Two fronts without roles | 262 / 1,462; 45 / 406; 31 / 272 | p99 1,336; 89 / 445; 45 / 304 |
| Roles, polls on their port | 172 / 1,336; 25 / 162; 30 / 246 | p99 1,447; 76 / 1,954; 33 / 778 |
| Roles, all on one port | 177 / 980; 49 / 232; 55 / 307 | 170 / 612; 68 / 333; 52 / 278 |

Two runs were cut off before their last report, so only their p99 is known. Fronts took 1.0 to 1.14 cores in every variant.
At 20/s a reply's median was 4.4 to 6.6 ms everywhere. That of `/sync` was 9 to 15 ms, and up to 3 ms more through the public port.

Roles alone had the shorter tail in all three runs, but by less than the runs differ. The queue's fix and the hints showed no gain here.
**Resting busy fronts for polls and sending saved no CPU, and that build had the worst tails,** although the trial had saved a tenth of those fronts with rests of 50 ms.
A write with a room key waits for such a rest. The cause was not found, so the rests were taken out again. They were the existing `processes.tick_ms`, forced to 25 on those fronts.

The load generator now shakes hands in threads. While 100 devices connected, its loop ran for 9, 11 and 20 ms between timers, against 136, 148 and 162.

## Not built

- **Pushes every 600 ms, with polls answered at once.** It was computed to save 16% of polls and 30% of pushes, and a trial in a small world showed no saving.
  A push that missed its cycle would wait for a second one, past the limit of 1 s, and leases are renewed on the same beat.
- **Fewer packets for each exchange.** A reply already leaves in one write. The bare acknowledgement of a request comes from the kernel's timer of 40 ms, which a program cannot lengthen.

## What it costs

- A sync that comes to a public port takes one more call. A sliding sync takes two, as the first front confirms its sender.
- A write that must reach a device's front before its reply, such as a room key, waits for that front's turn at a core.
- Five nodes with three fronts each ran the promise checker on four cores that other tests also used. The first run gave no wrong answer, but after a kill requests waited for 66 s, over the limit of 60.
  A second, with fewer other tests beside it, passed with 21 s. No run without roles was made beside them, so low priorities are not ruled out as a cause.
