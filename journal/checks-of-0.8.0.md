# Checks of 0.8.0

These follow the fixes of the known losses, holes and wrong answers. All but the costs ran on a busy machine of 32 cores.

| Check | Commit | Outcome |
|---|---|---|
| The whole suite | 0a4ed633 | 6,570 passed and 4 failed. Two compared the known issues, one listed the caches, and one expected `/context` to shorten its state |
| The whole suite | 4ff11301 | 6,674 passed and 1 failed, in 37 minutes. That test used an attribute that had been renamed |
| `python -m sim.promises local --nodes 12 --seed 8101 --everyday 500 --processes 2 --fault erase-twice --fault move` | 7593fbe9 | All 14 promises held for 157 s, and all 79,131 events were read. The longest outage was 13.9 s. `everyday`'s latency limits did not hold |
| Three nodes of the real 0.7.0 go forward, back, forward and are finalized, under load | 4ff11301 | Nothing was lost in 7,966 requests, and the longest took 5.9 s |
| 0.7.0's directory is upgraded, and both kinds of its backups are restored | de2b5fd3 | The answers differ only as expected |
| `python -m tests.rooms.gap_sweep`, seeds 30,000 to 30,999 | 4ff11301 | None was wrong |
| `python -m tests.rooms.correction_benchmark --events 2000000` | 89223f6a | The cut took 1,793 s, and a send waited for the room for at most 13 ms. The correction took 186 s, and one waited **199 ms, against a limit of 100** |
| The 22 scripts of 0.7.0's new bugs, and their controls | 60312544 | All behave |
| The 380 scripts of earlier releases' bugs | 4ff11301 | 376 behave, one of them only once HAProxy was installed. Two show cases that no server can avoid, as before. Two more are below |

## Scripts that a right fix cannot pass

- **`invite_and_join_limits_have_gaps`** allows 51 invites when `/createRoom` answers, but a room's 120th invitee must be able to join by then. A copy allows the one request's burst, and checks that the next invite waits for it. [A second reader](second-reading-of-0.8.0.md) found it looser on the burst, and as strict on the lasting rate.
- **`k03_upgrade_cuts_oldest_messages`** finds three messages gone in every run. They were already behind the old release's cut, and could be read only by ID, which was itself a bug. A copy counts what the timeline showed, and wants each both there and by ID. It loses none, from 0.5.0 or from 0.7.0. A second reader found it looser in excusing any number of those, and stricter on the rest.
- **The checkers of an upgrade** take the notice that `/context` now gives at a cut for a message's text. Their copies judge its signed answer instead, and do not check the events and state around it.

## A second reading of the late changes

A model read the tests and limits that changed after 2b28bcff. It rejected the dropping of a doubted message after 30 days as a limit, so `cut-hides-overtaken-message` is open again. It confirmed the proof about cuts before level 8.
It found the successor of the test of `own-event-left-beside-a-gap` to have an easier input, so the original was run again, and passed five times of five.

## Cost

7a26e59b and 0a4ed633 ran in turn, three times each, on a quiet machine of 32 cores. The later fixes were not timed.

```sh
python -m sim run everyday --nodes 3 --budget 6GB --scale 0.001 --processes 6 --compact 10s --seconds 25 --warmup 2 --drain 3 --rate 1000
python -m sim sends
```

| | 0.7.0 | 0a4ed633 |
|---|---|---|
| `sends`, a second | 2,676, 2,619, 2,652 | 3,264, 2,867, 3,017 |
| `everyday`: CPU for each event, ms | 7.50, 7.60, 7.45 | 7.88, 7.97, 7.21 |
| Its 99th percentile to the reply, ms | 84, 44, 72 | 39, 49, 38 |
| Memory, GB | 6.0, 6.2, 6.2 | 6.5, 6.4, 6.3 |

The median CPU is 5% higher, though the ranges overlap. No change aimed at sends, so their gain is unexplained.
