# When the disks hold more than is reckoned

**Problem.** Cuts follow the bytes that shards own, and the pace of writes follows the disks. If the two differ by enough, history fits its room and yet no send is taken until the operator acts. A scripted cluster of 1.6 GB showed that with a removal left unfinished, and with engines at twice their reckoning. The other way round, a returning node's `set-aside/` was on the disks and counted nowhere.

**Choice.** Everything is measured and slows writes. History pays only where the budget is truly full of Cairn's own data, and each condition answers a trial below:

| Condition | What it keeps from costing history |
|---|---|
| The surplus is in the engines' own folders, or is the log of a leaving node | Stray files, also among the engines or in the vault, `set-aside/` and swollen logs |
| Readings and reckoning both put the disks over 90% | A surplus that fits in the unused shares |
| That has lasted a watched hour, with every staying node up, and only its least counts | Garbage, and an outage, which has its own steps |
| The messages are enough to end it | A cut after which sends are still refused |

The charge is recorded with history's entitlement, so a new governor goes on from it. It is never more than the present surplus, and a change of budget or nodes ends it. 0.7.0 ignores it.

Writes stop at 93%, so where history has grown into a surplus, a charge takes at most 3% of the space. An unfinished removal thus mostly ends history's growth early.

It was tried on running servers of 60 MB with 30 MB of messages, once each, with the hour shortened to 20 s:

| File added | Result |
|---|---|
| 24 MB inside an engine's folder, standing for its growth. Both engines | Messages fell to 24 MB and sends went on, also after a crash. Uploads stayed refused. The room came back with the file's removal |
| 55 MB there | Nothing was cut, as that would not have been enough |
| 24 MB beside the engines' folders | Nothing was cut |

**A first rule, built and taken out** (b1d02873). The least surplus of the last 24 watched hours was charged to history, as far as sends would otherwise stop. The guess was that whatever lasts a day is the price of history. It is not:

| Trial | Result |
|---|---|
| A running server of 60 MB, with the day shortened to 22 s, and a file of 55 MB in its node's folder | All 400 messages were cut, and sends were still refused |
| A scripted cluster of 2 GB, with such a file of 500 MB | Messages fell from 310 MB to 163 MB |
| A surplus of 30% of the space, beside which history just fits. Then the inbox, to-device, invites and strangers fill their shares | A cut of 9% is due at once, for what outsiders sent: the surplus had taken the shares that kept them apart |
| Its own test of an unfinished removal | History was cut for bytes that one command frees |

| Other option that lost, all reasoned | Why |
|---|---|
| Charge only the engines' surplus, beside full shares | It cuts while the shares lie empty |
| Never shrink history, and only stop its growth | Sends still wait for good if the surplus comes after history is full |
| Finish an interrupted removal without the operator | One that is stuck would still stall, and the last step erases a node |
| Cut whenever the disks are full | Garbage and swollen logs then cost history, as they once did |
| Keep a leaving node's log out of history's room | It mends one cause, and shrinks the room without consent at once |
| Delete `set-aside/` by age, or apply redactions to it | It may be the only copy of acknowledged writes, and no server can open it without the other nodes' fragments of that moment |

**Cost.** Sends can wait for an hour, and a restart of the governor begins that anew. History that lay in the shares' space, pushed there by a surplus, is cut once others fill those shares, though never by more than the surplus. Files that are not Cairn's still stop sends until they are moved: the only other answers are to pass the budget, or to let them cost history. `set-aside/` is walked apart from the rest, within a twentieth of a core.

**Not a bug.** The quarter more that a flood can take lies in other rooms' shares or the unused classes, inside the budget.

**Tests.** `tests/budget/test_a_lasting_surplus.py`, `test_surplus.py` and `tests/node/test_disk_meter.py`.
