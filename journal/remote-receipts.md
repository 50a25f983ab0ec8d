# Saving other servers' read receipts

## The problem

Every acknowledged write is to survive, and remote receipts did not. Reading the code showed three ways to lose one after its
transaction had succeeded. A front passed them on only after the reply, so its death lost them. It dropped them once 2,000 EDUs waited
for a shard. And past 250 in a room, the owner kept them in memory for up to 10 s, though clients had seen them.

## Getting them to the shard

| Option | Outcome |
|---|---|
| A durable handler, as for to-device messages | Not built. Those run ahead of the events, but a receipt may need its reader's join from the same transaction |
| A call of their own after the events, awaited | Not built. Most transactions of `everyday` would take two commits in a row |
| **In the call that carries the events** | Built. It adds no call and no commit where a shard gets both, and the lobby holds them as it does events |

Events that are set aside behind a room key leave their receipts at once. If one of those events is a reader's join, nothing is set aside.
The price is that a transaction with only a receipt now waits for that room's shard, through a failover if need be.

## Storing them

The owner's CPU for each receipt, with its share of a commit: `python -m tests.rooms.room_benchmark receipts --events 100000`, three runs.

| Option | µs |
|---|---|
| In memory until the room is trimmed, which loses them (`e33cbc0` to `7808030`) | 34 to 37 |
| Each into the table at once, as before `e33cbc0`. Timed by making `_take` always store | 50 to 59 |
| **In memory, and also one row for each call, deleted at the trimming** | 40 to 43 |

A new owner reads those rows back. They are deleted oldest first, and only once their receipts are in the table, so a trimming can
stop anywhere. It takes only the rows that were there when it began. At first it went on until none was left, so receipts that came
faster than it stored them would have kept every row for good.

## The whole server

`everyday` on one node with two cores, just before and at `e74c07e`, in stages of 22 s. Other work filled the machine and its disk.

| | CPU for each event, ms, before / after | p99 to a transaction's reply, ms, before / after |
|---|---|---|
| `--scale 0.005 --rate 400`, three runs | 3.05 to 3.21 / 3.12 to 3.26 | 60 to 458 / 57 to 114 |
| `--rooms 1 --rate 800`, six runs | 1.52 to 1.75 / 1.65 to 1.79 | 65 to 135 / 80 to 554 |
| The same with the data in memory, four runs | 1.26 to 1.57 / 1.41 to 1.63 | 137 to 1,000 / 86 to 960 |

The medians of CPU rose by 4 to 5%, which is less than the spread. In one room the tail was longer in four of the first six pairs. The next
four were too noisy to confirm that or rule it out. On a quiet machine, three nodes on three cores delivered 1,145 to 1,392/s of an
overload before, and 1,143 to 1,439/s at `f2f03c0`, which has other changes too.

## What is still not kept

A receipt from someone who is not joined is ignored, even if their join waits in the inbox for a parent.
Typing and presence remain best effort.

## Past a room's newest 1,000

Up to 0.7.0 a room deleted every remote receipt beyond its newest 1,000. So a device that had been away showed the other readers where they were before it left.
Now only those of non-members go, and a member's beyond 200 threads. The rest are bounded by the room's members, and count as its floor.
A row in the same table marks how far the trimming has got, so each receipt is looked at once. Every receipt of a flood now reaches the table, at the cost in the second row above.

A sync brings a room's newest 5,000, and its token has a cursor for the rest, beside the one for state.

A first sync at first kept its bound of 200, on the guess that the rest were for events that the device does not have. That was wrong: 250 members can read one message, and a device pages back.
It now gets them all, as from Synapse. 12,000 on one message were 0.5 MB in three replies, with a restart between them. Sending only those on the reply's events lost, as it needs the same scan, and a page of `/messages` cannot bring the others.
The page was 20,000 while only devices that were far behind got one.

## With no space to wait

0.5.0 refused the whole transaction for a minute in each hour, and then dropped the receipt. That stopped all of a server's rooms for one receipt, and lost it anyway.
Now a receipt from a server that is in the room is stored among the room's newest 1,000, which are bounded already. It shows before its reader's join, which Synapse allows too. `brief_refusals.py` and its three durations are gone, with their four tests.

**A stranger's cannot always be kept.** Any server can send receipts for any number of users who may join later, and names of servers cost nothing. A bounded disk must drop some, or refuse their transactions.
A refusal that lasts only moves the loss to the sender, and it can hold up the very join that the receipt waits for. Showing them would let outsiders write into a room.

**Checked** by a second reader, a model. The proof about a stranger's receipt holds.
