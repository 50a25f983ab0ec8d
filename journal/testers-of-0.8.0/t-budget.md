# The budget and `cairn verify`

A model that had not written them tested these, on an overloaded machine.

## Faults found

- **A day-old surplus cost history.** One stray file cost a running server all 400 of its messages. The rule was [taken out](../a-lasting-surplus.md), so clocks, restarts, moves and backups were not tried against it.
- **`set-aside/` could hasten an outage's cuts,** as it made the disks count as crowded. Shown on a gauge, and fixed.
- **[Verify called a sound room damaged](../bugs/verify-missed-a-renumbered-event.md)** while a gap closed. Fixed.

## Cuts by measured bytes

One running server of 30 MB took 6,400 messages, about 107 MB, in six rooms of one member each. One run for each release. The table has the MB of text that each room kept.

| | Long | Long, then short | Short, then long | Mixed | Pareto, version 1 | Quiet | Peak disk |
|---|---|---|---|---|---|---|---|
| 0.7.0 | 3.36 | 1.14 | 3.44 | 2.71 | 2.64 | All | 22.2 MB |
| 0.8.0 | 2.61 | 2.58 | 2.64 | 2.80 | 2.44 | All | 23.3 MB |

No room was frozen. The governor's call of `relieve` now has a test, which fails without it.

## Verify

| Trial | Result |
|---|---|
| Between the writes of 325 tests of gaps and cuts, over 20,000 checks | One false fault, the one above. One test failed only with those checks added, and passed without |
| Random rooms with a lying peer, whose steps ran inside the check's pauses. Versions 2, 10 and 12 | Seeds 0–39, 100–139 and 200–239: 13 false faults in 967 checks. After the fix, 0–98, 100–198 and 200–298: none in 2,438 |
| Running servers, in the tests of forks beside Synapse and the first five of twins | 37 checks passed. The others came as their server stopped or had gone, but for one traceback of the command, whose cause was not recorded |
| After a restore: `test_nothing_from_the_lost_future_is_given_out_again` | Passed |
| One shard in process: 37,800 events and 7,500 members, before, during and after a correction | No fault, in 44–61 s each. A sender waited for the room at most 9 ms, and 318 ms beside the correction |

## New tables

Bytes kept for each of 3,000 events after a cut, in process, beyond what 0.7.0 keeps:

| Traffic | Bytes | Counted towards a freeze |
|---|---|---|
| Our members' sends, with day-long transaction IDs | 26, for a day | None |
| Version 1 | 33, or 48 with a gap open | 0–1 |
| Forks beside a gap, or 100 members' receipts | Under 1 | None |
| Refused messages beside a gap, unsigned | 34, and up to 65 for the gap's other rows | 34 |
| 200 rejected state events beside a gap | The whole event | The whole event |

The last two bypass the origin's share as a stranger. On a running server of 30 MB that share held: of a banned user's 2,500 messages 24 were stored, and of 500 state events of 40 kB none. No room was frozen or cut. Refused events that a joined member's event builds on were not tried.
