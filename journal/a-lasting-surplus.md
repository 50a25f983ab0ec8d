# When the disks hold more than is reckoned

**Problem.** Cuts follow the bytes that shards own, and the pace of writes follows the disks. If the two differ by enough, history fits its room and yet no send is taken, for good. A scripted cluster of 1.6 GB showed that with a removal left unfinished, and with engines at twice their reckoning. The other way round, a returning node's `set-aside/` was on the disks and counted nowhere.

**Choice.** Everything is measured, and the least surplus of the last 24 watched hours is charged to history, only as far as sends would otherwise stop. The hours are a row of the log, so restarts do not begin the day again. `set-aside/` slows writes like any other bytes, but is left out of the surplus and of an outage's steps.

| Option that lost, all reasoned | Why |
|---|---|
| Cut whenever the disks are full | Garbage and swollen logs then cost history, as they once did |
| An hour's wait | A removal can take longer, and a cut is for good. A day is also what an outage gets |
| Begin the day when sends stop | Every such server would stall for a day. Watching always, one that fills slowly never stalls |
| Keep a leaving node's log out of history's room | It mends one cause, and shrinks the room without consent at once |
| Charge `set-aside/` too | History would go for bytes that one command frees |
| Delete `set-aside/` by age, or apply redactions to it | It may be the only copy of acknowledged writes, and no server can open it without the other nodes' fragments of that moment |

**Cost.** A surplus that appears at once on a full server still stops sends for a day, with a warning. Room that is kept for want of consent is never charged. A full cluster stops sends until `set-aside/` is moved, and the status says so. That folder is walked apart from the rest, within a twentieth of a core.

**Not a bug.** The quarter more that a flood can take lies in other rooms' shares or the unused classes, inside the budget.

**Tests.** `tests/budget/test_surplus.py` and `tests/node/test_disk_meter.py`.
