# Sends stop in a long outage

K40, shown by an independent storage tester, a model: `storage/k40_sends_stop_in_a_long_outage`. **Fixed** by eviction, and where that cannot be made, by [writing the disk off](#where-no-node-can-be-evicted).

With two of five nodes down and a budget of 2 GB, sends were refused after about 4,600 messages of 62 kB. Nothing was lost, and they went on within 5 s of the nodes' return.

**Cause.** A blob must still survive the loss of any minority, so it costs 3 bytes for one, where it cost 1.67. The dead nodes' bytes cannot be freed. So any room that is set aside runs out.

| Way to go on | What it breaks |
|---|---|
| Stop counting the dead disks | The budget, when they return |
| Write fewer spares | A saved event would not survive a minority |
| Cut history | A passing fault would cost history for good |
| Lend what is set aside for logs | It only puts the stop off. That part is 1.5 GB of the test's 2, and a small share of a real budget |
| Remove the dead nodes unasked | Their disks still count if they return, and the smaller cluster survives fewer losses |

So 0.5.0 left the choice to the operator. **The last row was wrong.** Twelve nodes with five dead survive no further loss, and seven at 4 + 3 survive three, for 1.75 bytes a byte against 1.71. And a node that returns can erase itself.

**Fix.** `node/eviction.py` marks the dead nodes as leaving, waits as `cairn node remove` does, and drops them. The roster remembers them, so that `node/readmission.py` can bring one back.
Absence is counted in the rounds of the front in charge, and stored in the log, so no clock and no stop of the cluster brings an eviction on. The same run now takes all 7,000 messages, and cuts nothing.

| Choice | Why |
|---|---|
| The dead disks stop counting when the eviction begins | Until it ends, twelve becoming seven would count 2.46 bytes for one, and sends would stop for the whole rebuilding |
| Short of room means that the outage's room is spent and writes are about to slow, and not that half is spent | At the line, remaking engines and snapshots spends much of it at once, so any restart of a few minutes would evict |
| The node, and not the cluster, erases its disk | The cluster cannot reach it |

The first test of a loss just after an eviction stopped the log: the status said that one node could be lost while a dead node still had its seat. `can_lose` now counts the log's real voters, and the leader removes all stray seats in one round.

A tester, a model, gave each node its own directory, and found that a returning node went by its own stale `cluster.json`:

| What happened | Fix |
|---|---|
| It learned the roster only from the log. After `cairn node replace` and a power cut, it waited for the log, and the log for it, for ever | It asks the other supervisors first, as every member does |
| Once refused for too small a budget, it was refused after any raise too | It reads the log's budget, and tries again as soon as that or the roster changes |

`cairn node remove` also left an evicted node's directory, and `cairn node add` could pick its name.

**Cost.** An evicted disk is outside the budget until its node starts. If that is before the eviction ends, its old fragments count again, and sends may wait until they are swept.

**Tests.** `tests/node/test_node_eviction.py`, `test_node_readmission.py`, and `tests/budget/test_long_outage.py`.

## Where no node can be evicted

Two nodes would keep no spare, so one of three is never evicted. Nor is any if the higher parity would cut history, as from twelve to eleven at a full budget.

**How it showed.** Messages alone never stopped three nodes, since the unused shares covered the narrow stripes. With the share for uploads nearly full, three nodes at the least budget held 276 MB of data in a space of 300, and refused sends with a 429 for as long as the client tried. The same run now takes all 1,200 sends, and uses both steps below. With the default `eviction.after` and the first node killed, the longest of 1,600 sends waited 26 s.

**Fix.** `services/budget/outage.py` takes two steps, each only once the room before it is spent. First the dead disk ceases to count. Then the cost at which the vault's bytes are charged rises by 6% at a time, and the governor cuts to fit.
Both are stored beside the count of the absence, and end with it. Each needs a shortage that has lasted for four settling times. The second cannot pass the true cost of a narrow stripe, so garbage cannot drive it far.
An eviction that would have cut history then cuts none, and begins by its usual rule.

| Option that lost (reasoned) | Why |
|---|---|
| Only writing the disk off | On two of three, a full space grows by a third, to 115% |
| Counting the dead disk for ever, and cutting | The budget would hold even at a return, but a full cluster of three would lose about 70% of its history |
| Evicting down to two nodes | They keep no spare, so one more bad disk would lose saved data |
| Charging the narrow cost at once | Old blobs keep their stripes. With five of twelve down it would halve history, for a shortage that an eviction soon ends |
| Writing off after a fixed time | The budget would be passed at a return when there was no need |

## What no server can avoid

Nothing on a silent node can be deleted, and it may return at any time or never. Each new byte on the others must have a spare, or one more loss would lose it, and with fewer nodes a spare costs more: on two, a whole copy.
So a server that goes on taking sends must at some point hold more on the living disks than the budget leaves beside the dead one, unless it gives up history for a disk that may be scrap, and it must in the end hold fewer messages in the same bytes.
With a floor and uploads of over half the space, even giving up all history is not enough. The best is to do each as late as possible, to say so, and to be back inside the budget soon after a return. `tests/budget/test_long_outage.py` asserts that.

## A second reading

A second reader, a model, accepts that proof for a server that goes on taking sends. One that stopped them could keep both the budget and its history, so this is a choice between promises.

History did not pay as late as possible. With the default `eviction.after`, three full nodes under a flood raised the cost two minutes after a kill, with no warning, and room for history fell from 156 to 150 MB before the node was back.
Now every dead node must have been down for a day, and the status and the log warn first. The price is that sends can wait for the rest of that day. One node's `eviction.after` cannot shorten it, since that setting deleted nothing in 0.5.0.

In two such runs, the written-off node returned after 150 s. Sends flowed again within 20 s, and the total on all three disks, at most 751 MB against 689 before the write-off, was back under 660 within 11 s.
