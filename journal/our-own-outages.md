# Whose fault is a backlog?

**Problem.** A healthy server was written off after a power loss of all nodes, and 1,768 events never reached it. That run logged no reason, so its cause stays unknown.
Tests with a real sender and shard, and a scripted wire, then showed these ways to get the same result:

| Our fault | What happened to a server that answered every request |
|---|---|
| The log outgrew its share while no sender ran | It was behind the middle of the log, so it was written off |
| The same log was replayed into a new sender | Its queue passed 10,000 items |
| A shard's clock was two hours ahead or behind | Once absent, it rested for two hours, or not at all |

Two more were found by reading, and are tested only as fixed. Patience ran on while the front was paused or cut off from its cluster, and while our own network was down.

## Options

All were reasoned about, and only the last was built.

| Option | Verdict |
|---|---|
| Write off only servers that fail | One that answers slowly would fill the log and hold every send on its shard |
| Excuse any server that takes a transaction a second | The same, for a room that carries over 50 events a second |
| Replay every missed event on a server's return | It removes the loss, but the events may have been cut, and a slow server never catches up |
| Excuse a prompt server after a fault of ours, for as long as it gains | Chosen. A peer cannot cause the excuse, and cannot keep it for over a minute without gaining |

A server owes whatever it takes beyond a second for each transaction, and loses its excuse at 5 s. So one that hangs, or takes 5 s each time, is written off within about 6 s.

## Holding sends

If nobody may be written off, the log must stop growing. Before, it had no bound at all while no sender reported, since only a report made a shard count it.
Holding as soon as it is full would let any slow server stall a shard until it is written off, and would throttle small budgets, whose share is a few seconds of ordinary flow.
So sends are held once the log has been full for 10 s and still has a row from before then. It can pass its share by that much traffic, which the governor sees and paces.
Memberships, receipts and device updates are not held.

## A network that is down

Three servers that are newly asked and silent, with no answer from anyone for 5 s, are taken as our fault. With fewer, a dead peer and a dead uplink look alike.
That stops patience only. A full log still writes them off, because holding sends for hours would stop members from talking to each other.

## Not fixed

Expiry follows the wall clock. A node whose clock is weeks ahead, or a cluster that was down for weeks, expires parked EDUs, the inbox and invites as if their owners had been away that long.
Counting only the time in service needs a stored clock for each shard.
