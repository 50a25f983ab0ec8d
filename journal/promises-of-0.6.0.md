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

