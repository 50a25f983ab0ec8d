# Sending to other servers from every node

**Problem.** On twelve machines at 5,000 events/s (2885d0ef), the fronts that sent to other servers were at 0.75 to 0.94 of a core, and the rest at 0.45.

The profile showed more than that. The [number of senders](pushing-to-a-few-senders.md#how-many-senders) followed load, and was still growing: fourteen fronts had sent by the end of the profile.
Each step moved a third of the servers, with their handshakes, and replayed the logs to them. Nearly half of what workers spent on senders (1.9 of 4.4%) was that replay.
The senders' 4% in garbage collection was mostly a full collection, and no steady cost. The run repeated 135,000 events to servers that had them.

## What changed

| Change | Reason |
|---|---|
| Half of each node's fronts send, up to 16, once one sender knows 48 servers. Load has no say | The number changes once, as the federation grows, and not at each peak |
| Each node's seats have [lanes of their own](#equal-shares) | A lost node moves only its own lanes, spreads them over the survivors, and gets the same ones back |
| Lanes that a sender gains get a subscription of their own | It used to drop all its queues and repeat its last seconds to every server |
| One question asks a worker for the last EDU of all its shards, and may wait for a frame | It was one for each shard, 20 times a second from each sender, in frames of its own |
| A replay looks up a room's servers once | It hashed every server's name for every row |
| Senders share one allowance for early transactions | With the square root of its share for each, twelve made twice the transactions of four |

## Figures

Twelve nodes with two fronts each ran on four cores of a crowded machine, with their clocks slowed ten times. The load was `everyday` at 2,000/s for 8 s, with `--scale 0.05`, and so 150 servers.
The threshold of 48 was lowered to suit. One run each, with every answer right. Counts are good to a few percent. The load generator's own CPU differed by 9% between the two.

| | Four senders (73e0536e) | Twelve (d5a61733) |
|---|---|---|
| Frames a second that the key order causes | 1,396 | 506 |
| Frames a second that pushes to senders cause | 134 | 301 |
| Cores of workers, and of fronts | 6.1, 8.1 | 6.1, 8.7 |
| The fullest front, and the median | 0.52, 0.32 | 0.52, 0.36 |
| To a remote server, median and p99 in ms | 281, 1,161 | 357, 869 |

**This world does not show the gain.** With 150 servers, sending is little work, and the fullest front is as full as before. That no front fills at 3,000 servers is an estimate.
The shared allowance and a rest of twice the length between questions came after this run.
With those, two of five sending nodes were killed at 300 events/s. Every event reached every healthy server, with a p99 of 1.6 s on clocks slowed three times.

**Costs.** More senders sign each event: about 4.7 in place of 2.4, or 0.3 cores at 5,000/s (estimated). A busy worker's answer waits for its beat, so a message waits longer for its keys.
That time counts towards `federation.longest_hold`. A sender that has gained lanes signs some events twice until it gives them back.

## Options that lost

| Option | Why |
|---|---|
| Every node sends, however few the servers | Built first. A sender needs three silent servers to [tell that its own network is down](bugs/lost-uplink-starves-peers.md), so a small federation would have lost that |
| The send carries its member's last EDU number | Reasoned. Every front that knows the member would have to hear of each room key before its reply, and the number would be stored with each event |
| A busy worker stores cursors once a second, for all senders | Built. An acknowledgement was then answered before it was stored, so a new owner repeated more. Four tests said so |

## Equal shares

Lanes first went to seats by rendezvous hashing, and the test of equal shares was loosened to suit. The fullest sender sets the limit, so that test is back.
Four ways were tried on twelve nodes, with 30 random losses each. A loss must move about 21 of the 256 lanes. The table counts the further ones, which move among survivors.

| Way | Fullest share over the mean | Further lanes, first loss | Second loss | Fifth loss |
|---|---|---|---|---|
| Rendezvous hashing | 1.27 to 1.33 | 0 | 0 | 0 |
| The same, with a cap on each share | 1.03 | 8 | 9 | 8 |
| Dealing to the living nodes, one more at a time | 1.03 | 32 | 24 | 20 |
| **Dealing so to all nodes, and then sharing out the absent ones' lanes** | 1.03 | 0 | 6 | 6 |

Nodes that are lost together count as a first loss. **The cost:** a later loss moves about six lanes that survivors had taken over, though never a survivor's own.
Removing a node for good, or adding one that does not sort last, costs as the third row does. So does adding one where nodes have several seats.
While senders are few they are on the first nodes.

## A second reading

A second reader, a model, checked the changed tests, and made 14 faults in the code. The tests caught eleven, one of them by hanging. New tests catch the other three:
repeats after giving up some lanes, a held message sent on a lane that was given up, and a worker answering for a shard that it has closed.

Reading also found these. Each was shown by a test in one process, and none was seen on a running cluster.

| Fault | Effect | Fix |
|---|---|---|
| The minute that a message waits for its keys ran on through a pause of the front, and while a long backlog was read | The message passed its keys, though no shard was down | Only rounds of questions count, and reading starts the minute again |
| Progress reached a shard before its subscription, as when both were retried | The shard ignored it, and the sender never said it again. The log was not trimmed until that sender's next row | Progress waits for the subscription's reply |
| The end of a subscription was given up after 50 s of refusals | If it was the latest for its lanes, their cursors stood still | It is repeated until the shard closes or the link breaks |
| A front regained the first lane after over an hour with none | It knew no servers yet, so it gathered the senders, which then spread again | Its hour starts with the lane |
