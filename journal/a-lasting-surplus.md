# When the disks hold more than is reckoned

**Problem.** Cuts follow the bytes that shards own, and the pace of writes follows the disks. If the two differ by enough, history fits its room and yet no send is taken until the operator acts. A scripted cluster of 1.6 GB showed that with a removal left unfinished, and with engines at twice their reckoning. The other way round, a returning node's `set-aside/` was on the disks and counted nowhere.

**Choice.** Everything is measured and slows writes, and no surplus costs history. When sends wait, the status gives the surplus and what frees it. `set-aside/` is also left out of an outage's steps. The stall stays a known issue, `writes-wait-for-good`.

**Built, and taken out before release** (b1d02873). The least surplus of the last 24 watched hours was charged to history, as far as sends would otherwise stop. The guess was that whatever lasts a day is the price of history. It is not:

| Trial | Result |
|---|---|
| A running server of 60 MB, with the day shortened to 22 s, and a file of 55 MB in its node's folder | All 400 messages were cut, and sends were still refused |
| A scripted cluster of 2 GB, with such a file of 500 MB | Messages fell from 310 MB to 163 MB |
| A surplus of 30% of the space, beside which history just fits. Then the inbox, to-device, invites and strangers fill their shares | A cut of 9% is due at once, for what outsiders sent: the surplus had taken the shares that kept them apart |
| Its own test of an unfinished removal | History was cut for bytes that one command frees |

| Other option that lost, all reasoned | Why |
|---|---|
| Charge only the engines' surplus, beside full shares | It cuts while the shares lie empty, and nothing shows that a cut shrinks that surplus |
| Cut whenever the disks are full | Garbage and swollen logs then cost history, as they once did |
| Keep a leaving node's log out of history's room | It mends one cause, and shrinks the room without consent at once |
| Delete `set-aside/` by age, or apply redactions to it | It may be the only copy of acknowledged writes, and no server can open it without the other nodes' fragments of that moment |

**Cost.** A full server with a large surplus takes no sends until it is freed or the budget is raised. `set-aside/` is walked apart from the rest, within a twentieth of a core.

**Not a bug.** The quarter more that a flood can take lies in other rooms' shares or the unused classes, inside the budget.

**Tests.** `tests/budget/test_surplus.py` and `tests/node/test_disk_meter.py`.
