# What 0.6.0 promises, and what checks it

A model that wrote none of the code made this list, from the 212 promises listed for 0.4.0, the README and the manual's new pages.
It is by subject. The manual was not read again line by line. [Limits](../docs/limits.md) qualifies the first seven.

| Promise | Checked from outside, under faults, by `sim.promises` | Otherwise |
|---|---|---|
| An acknowledged write survives the loss of any minority | `saved` | |
| State is the same after a compaction or a move | `state` | Scenario `late` |
| Compacted history gets a signed answer | `compacted` | Scenario `silence` |
| Timelines are causal, and gaps are marked | `timelines`, `everyday` | |
| No conflicting signatures, and a cutover of at most 60 s | `one_signer`, `answers` | `tests/move/` |
| The budget covers every byte | `bounded` | Scenario `bounded`. The fit in 600 GB is extrapolated |
| Nobody uses up the others' disk, memory or time | `isolated`, for disk and one flood | Scenario `abuse` |
| No stale read. Keys, to-device messages, pushes and events arrive | `fresh`, `one_time_keys`, `to_device`, `push`, `delivery` | |
| 50,000 late events, and 800 servers reading at once | No | Scenarios `late` and `stampede` |
| Members do not notice a drain | `rolling-restart` and `kill-in-drain`, for right answers only: the clients retry | `tests/node/test_draining.py` |
| Zones, and the eviction of a dead node | No | `tests/node/` |
| Upgrades go one node at a time, and can be undone until finalized | No | `tests/upgrade/`, with a made-up next release |
| Earlier releases' directories and backups open whole | No | The runs below |
| Backups, also continuous ones, restore | No | `tests/backup/` |
| Moving in from Synapse keeps sessions, and has one signer | No | `tests/importing/` |
| A suspension or lock holds on every node before the reply | No | `tests/moderation/` |
| A mailed link works once. A provider's sign-in takes no account by its name | No | `tests/signon/` |
| Calls | No | `tests/client/test_calls.py` |
| Installing needs no root | No | The runs below |

## Runs

Seed 3901 was chosen before any run. All of these shared one machine of 32 cores.

| Run, once each | Commit | Result |
|---|---|---|
| Twelve nodes, seed 3901, `--everyday 1000 --scale 0.05 --processes 4 --rate 20 --press` | 727b8679 | **Failed `answers`, and had no audit.** Only `bounded` was judged besides, and held |
| `late --size full`, on 8 shared cores | 9696e8a1 | No wrong answer. **The drains took 63.3 and 65 s,** against a limit of 60 |
| `stampede --size full`, on 8 shared cores | 9696e8a1 | No wrong answer. **The longest wait was 31.8 s,** against a limit of 20 |
| The 32 reproductions of 0.5.0's bugs | 727b8679 | 31 behave. `torn_etcd_file_keeps_text` breaks, as before. Its mended copy was not run |
| The 185 of 0.4.0's | 727b8679 | 176 behave. Eight restores and `k22` fall short, [as before](runs-of-the-finds.md#060). The restores' mended copies were not run |
| Directories of 0.5.0 with one node and with three, killed under load | 727b8679 | Opened in 8 and 10 s, with all 243,702 and 225,931 acknowledged messages |
| Their backups, taken by 0.5.0 under load | 727b8679 | Restored with all 221,327 and 207,439 |
| `scripts/start` in a fresh clone, a wheel and a git URL, without root | 727b8679 | Each sent, synced, compacted and verified, with both native modules loaded. `scripts/test` was not run there |

In all four upgrades, state was unchanged and `cairn verify` passed. An absent peer got its 20 queued events and 20 to-device messages, and 20 of its own events that were sent without their parent were shown.

In seed 3901 the cluster was healthy 16 s after five were killed, 17 s after five were erased, and 10 to 22 s after each of twelve drains.
Five nodes of the move's new cluster were then killed around the copy. That cluster was not healthy within 240 s: its last status had no node voting, and "The log does not answer".
Its workers still logged repairs meanwhile, so the status's probes may only have timed out. A load process also died. The load average was about 130, with the other runs beside it.
The cause was found later: [its seven survivors had one node's share of the cores](bugs/twelve-nodes-one-share.md). The cutover and the last fault, five paused, were never reached.

The cause was found later: `cairn up` kept all its nodes in one process session, which Linux gave a single share of the busy cores.

## Runs after the last fixes

| Run, once each | Commit | Result |
|---|---|---|
| Twelve nodes, seed 3901, `--everyday 1000 --scale 0.05 --processes 4 --rate 20 --press`, five faults | a5bf31f4 | Passed all 14 checks, with 991,927 and 48,139 events. The cutover's longest wait was 31.9 s. **Syncs waited up to 100 s before it,** which no check limits |
| Directories of 0.5.0 with one node and with three, killed under load | ef3b18e7 | Each opened in 12 s, with all 222,926 and 217,344 acknowledged messages |
| Their backups, taken by 0.5.0 under load, restored with `--keep-sessions` | ef3b18e7 | All 207,963 and 206,323 |
| Two small rehearsals of that script | ac834de8 | Both failed a wrong check of the script's: that a device's next long poll has its own message. [The manual](../docs/sync.md#a-devices-own-message-after-a-gap) allows an empty one after a gap. A probe saw the message in the following poll, and the full runs ask with `timeout=0` |
| `scripts/start` in a fresh clone, a wheel and a local git URL, without root | ef3b18e7 | Each sent, synced, compacted and verified. `scripts/test` was not run there |
| The 32 reproductions of 0.5.0's bugs | ef3b18e7 | 29 behave. Three scripts broke: two lacked nginx or promtool, and `torn_etcd_file_keeps_text` calls a function that is gone |
| Those two with the programs, and the third's mended copy | ef3b18e7 | All behave |
| Twelve nodes, seed 3902, `--everyday 500 --scale 0.02 --processes 3 --rate 20`, with `kill-minority` and `move+kill-minority` | ef3b18e7 | Passed all 14 checks, with 59,413 and 6,028 events. The cutover's longest wait was 8.4 s, for a join, and 1.3 s for an event of the load. Five deaths held sends for up to 3.1 s. The longest wait of all was a join's, 13.4 s |

In all four upgrades, state was unchanged and `cairn verify` passed. An absent peer got its 20 queued events and 20 to-device messages, and 20 of its own that were sent without their parent were shown in order. The 185 reproductions of 0.4.0 were not run again.

The longest waits of seed 3901, in seconds. A wait counts whole in each stage that it touches, and a long poll's starts at its timeout. The 70.3 and 100 are syncs, and the 25.6 a join.

| Stage | Healthy after | An event of the load | Any other request |
|---|--:|--:|--:|
| Five killed | 18 | 4.3 | 9.0 |
| Five erased | 18 | 4.3 | 8.7 |
| Twelve drains and restarts | 13 to 22 | **32.7** | **70.3** |
| The copy, with five new nodes killed | 12 | **39.6** | **100** |
| The cutover, with five old nodes killed | 26 | 31.9 | 25.6 |
| Five paused | 14 | 11.6 | 8.6 |

In the rolling restart no member's send took over 2.5 s. The long waits came with the last two drains. Over the whole run, events reached `/sync` in 1.4 s at the median and 46 s at p99, so the load's limits on latency did not hold.
The likely cause is that the load's clients go to the next node when theirs stops, and stay there, so restarts in order herd them onto one. The trails of late members show only nodes 8, 9, 10, 12, 1 and 2, in turn.
On node 1 their syncs took 17 to 19 s at the median, and their pages under 1 s. The record does not name the node of the longest syncs, and no run with spread clients was made.
The load average reached 190 during the move. Other work took up to 7 cores in the first three minutes, and about one later.
