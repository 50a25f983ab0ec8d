# Quiet nodes

**Problem.** Twelve 4-core machines with 12,000 parked devices and one event a second used 11.6 cores, against a target of 4. A loaded cluster pays the same. etcd's leader sent 125 messages a second to each member, though records go to ledgers.

**Method.** Twelve nodes with no clients ran on four cores of a shared machine, each with two fronts and one shard worker. A throwaway probe counted every sleep, hop to a thread, call between processes and call to etcd by its caller.
Counts were steady from run to run. CPU was not, so each change's own gain is given as a count.

## What was found

We had suspected heartbeats. They are 3.4 commits a second. Most of the leader's messages came from **linearizable reads**: each makes the leader exchange a message with every member, and each of ours is made on two members.

| Cause, each second on twelve nodes | Before | After | Change |
|---|---|---|---|
| Supervisors asking whether a child has ended | 1,965 | About 60 | They wait for its output to close, and look once a second |
| Wake-ups to watch etcd's member | 475 | 24 | A slow call sets an alarm. A process that is not using the log stops watching, and checks before its next call |
| Wake-ups to watch for a move | 570 | 0 | A new view wakes the watch |
| Status calls to etcd | 94 | 46 | None from idle fronts, and upkeep shares the pulse's |
| The pulse's linearizable reads | 12 | 0 | A rising revision and the audit's read stand in |
| Reads of the view, each on two members | 5.6 | 3.4 | The commit proxy reads once after each commit of heartbeats |
| Calls over the network for heartbeats | 75 | 37 | The reply carries that view |
| Reads of declarations, each on two members | 12 | About 1, reasoned | Only before a release that could erase something, or every 10 s |
| Link probes | 262 | 84 | The next node in every round and the others in turn, until one probe is late |
| The governor's readings of disks | 44 | 10 | It rests for as long as 1 GiB/s on every node would take to crowd the disks, and 2 s at most. This budget was 20 GB |
| Views fetched from another node | 30 | 0 | A front that had once turned to a distant worker never came back |
| Hops to a thread to tend the log's files | 119 | 48 | One look in place of two |

Three changes remove no call. A process's periodic steps now wake together (`aligned_rest_s`), so its glances at the log share one call. The charter is parsed only when its bytes change.
Spare memory, which was a fifth of an idle front's samples, is read once a second while over 4 GiB is spare.

With the probe on, one run each, and before the changes to declarations and spare memory: 2.38 cores fell to 1.73, and 35,500 wake-ups of threads a second to 23,500. That ratio does not reach the target.

## After a loss, and full collections

Upkeep takes up to a fifth of a full loop. For 10 s after a worker has gone it now gets only its least share, about 4%, and whatever the loop leaves idle. A test on a fake clock shows those shares. **The effect on a failover at peak was not measured.**

A full collection stops a process for 0.3 to 0.7 s, and processes that started together all made one every half hour. Each now draws its own moment, and a shard worker puts it off during those 10 s.
Sending fronts also made one when their caches and connections had filled. Bytes that memory classes count are now left out, up to half of what `malloc` has given out.
At first all were left out. But connections are counted at far more than they take, up to 2 GiB, and that hid as much garbage until the half hour was up: a test's dead gigabyte stayed.
With the limit, a collection comes at twice the old size at the latest. The cost is that a front with very full caches still makes one.

## What it costs

- Leases, their timeouts and the rule for removing a worker are unchanged.
- A node's slow or cut link is blamed in the same round as before, as the first late probe alerts every node. With real links at 1 Mbit/s that took 2.1 s. A partial cut that spares both of a node's neighbours may be seen up to 1.5 s later.
- Shut ports are seen as soon if the previous node is among those shut out. Otherwise each other node tries about every 10 s.
- `cairn status` may call a member of etcd out of touch a second later, or 3 s later if it is far behind but still applying writes.
- After an idle spell, a process's first call to the log waits for one status call.

## Beside the earlier build

A second reader, a model, ran this build and the one before the speed work on four cores of a busy machine. The builds differ in more than these changes.
Six nodes in network namespaces took 30 sends a second in 16 rooms, through a sound node. Each fault lasted 20 s and followed 12 s of calm. Every history was right afterwards. Each figure is one run, in seconds.

| Fault | Blamed, before | After | Longest send, before | After |
|---|---|---|---|---|
| The leader sends at 1 Mbit/s | 2.2, 1.8, 9.7, 2.1 | 1.8, 3.9 | 3.5, 4.6, 3.9, 2.9 | 3.7, 5.9 |
| So do the leader and a follower | 2.0, 2.6 | 3.1 | 4.5, 6.0 | 10.5 |
| A node reaches only its two neighbours | 8.3, 8.3 | 9.0 | 4.9, 9.1 | 9.1 |

The slow links' outages lie within the [5 to 11 s](slow-links.md) seen earlier or below, but so few runs cannot exclude a loss of a few seconds.

**Twelve nodes on those four cores take half as long again to start.** In turn, they were ready in 29, 31 and 21 s before, and in 45, 42 and 32 s after, with about 30 s more of CPU each time.
In one pair the ledgers' own processes took 7 s of that, shard workers 8, etcd 6 and supervisors 6. Which change costs the rest is not known. On a still busier machine, the earlier build was not ready in 120 s.

Aligned rests make no count of rounds run fast: a step that begins on the grid is next run a whole interval later, or more.

## What lost

| Option | Verdict |
|---|---|
| `GOMAXPROCS=1` for etcd | One run: 13,900 wake-ups a second fell to 9,900, and 0.57 cores to 0.44. But one page fault on a slow disk would stop the member's heartbeats, and etcd carries all records during a move. Neither cost was measured, so it stays at 4 |
| etcd's own heartbeat at 200 ms | Reasoned only. It saves 5 of about 40 rounds a second, and either slows elections or makes more of them |
| Aligning rests across processes too | Reasoned only. All nodes of one machine would probe and audit at the same instant |
| Fronts and workers reach the log through their supervisor | Not built. They need a way of their own when it hangs, and a move's reads would cross it. An idle front now makes no call, but keeps gRPC's memory |

## What is left

etcd is now the largest part. The audit makes 13 linearizable reads a second, and under load the declarations are still read once a second on each node. Workers still ask their member for its status once a second, and fronts ask for the view at each heartbeat.
Idle memory has not changed. A member of etcd takes 110 MB with eleven peers.
**Under load on twelve real machines, with these changes, the leader still sent 140 messages a second to each member,** and each member held 220 to 290 MB. The counts above are of an idle cluster, so the callers under load have yet to be counted.
A later attempt to time old and new in turn gave no figures: on the overloaded machine, neither build had twelve nodes ready in time.
