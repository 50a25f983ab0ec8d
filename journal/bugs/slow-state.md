# State that grew slowly took every room's history

Shown by a tester, a model, on the model of rooms. **Fixed.**

**How it showed.** One room's state grew by 3 MB a day in a space of 600 MB. It was never frozen, and ten quiet rooms lost their messages. At 30 MB a day it was frozen in time.

**Cause.** Two rules forgave with time what the disk never gets back. New floor counted as a room's growth with a half-life of 30 days, and a member's allowances were regained in a month.

**Fix.** No rule about state looks at a clock now.

- A room's growth is all that its floor has gained since our first join, or since the operator's last thaw. Only anchors leave it, when they expire.
- One room, or rooms that together weigh one member, may take half of what the classes leave unused, beyond their shares. Each frozen room leaves less for the next, so the sum stays within what no other room pays for.
- The state that a member adds has a count that is never regained (`services/accounts/state_allowance.py`). The room's shard charges what it stores, so refused and repeated requests cost nothing.

**Removing the half-life was not enough.** The old rule froze at half of the other rooms' shares. Stepping a floor up by 1 MB on a full server, it cut other rooms or never froze in six of eight cases:
whenever uploads filled their share, for a room that most members are in, and for a member who filled eight rooms in turn. Two more holes were found by reading.
A member could let an outsider fill a room's share, leave, and begin again, so the last to leave is charged that growth. And messages made a room's state look five times smaller, so rooms now count their state events.

| Option that lost (reasoned) | Why |
|---|---|
| A longer half-life | Any half-life has a pace that passes it |
| The tight bound for all rooms together | With uploads full, Kettleworth's forty large rooms would be frozen within months, beside 250 GB of messages. They keep the old bound, half of the others' shares |
| A bound for each room in proportion to its weight | A large room that one member reads would be frozen on an empty disk |
| Charging the member on the front, by requests | A bridge that repeats its joins would be locked out for good, with nothing stored |
| Charging the last to leave in full | Members leave flooded rooms, and the last is seldom the cause |

**Cost.**
- An honest room that grows for years, with few of our members, is in the end frozen. `cairn budget room ID --thaw` accepts it.
- A member who has added a tenth of the budget adds no more state until the budget is raised, even on a server of one.
- With rate limits on, each state event of ours posts one message to its sender's shard.

## What no server can avoid

State [cannot be dropped](one-member-fills-budget.md#what-no-server-can-avoid), and a server must accept or refuse it without knowing what will be wanted later.
Any byte of state that it accepts is a byte that a later member or upload cannot have. So only a server that accepts no state costs others nothing in every future.
What can be promised is a bound on each room's and each member's part that does not grow with time. Enough members, each within such a bound, exceed any disk, and remote names cost nothing, so a flood in all rooms cannot be told from their honest growth.

**Tests.** `tests/budget/test_sharing.py`, of which seven cases were seen to fail, `test_state_allowance.py` and `test_frozen_rooms.py`.

## A second reading

A second reader, a model, accepts the proof that lent space never returns. The sizes of the bounds are choices. Three things hurt honest use, and are mended:

| Fault | Now |
|---|---|
| A room that grew slowly was frozen with no warning, though the disk had space | The governor also applies its rules to floors that have grown by a quarter more, and the status names those rooms |
| Leaving flooded rooms, or a lowered budget, could take a member past twice the bound, and they could then never ban again | Kicks and bans have their own count. The sum of the two bounds is as before |
| Only a larger budget, or no rate limits at all, helped one honest bot | `cairn budget member ID --reset` |

A bot whose state took a quarter of a 0.5.0 server's budget was neither frozen nor refused after the upgrade, as both counts begin there.
