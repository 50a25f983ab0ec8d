# Runs of the promise checker

[The manual](../docs/developers/faults.md) says what is checked and how. [Another entry](recovery-times.md) has each fault's time in the run of 0.4.0.

## The check of 0.6.0

An independent checker, a model, ran these on one shared machine of 32 cores. The seeds were fixed beforehand, as 601 and up in the order of the runs. All runs are listed, and each had compaction by hand.

**What is promised.** The README's seven promises keep their words, and [the limits](../docs/limits.md) qualify them. The manual now also promises that:

- after a majority stops, the log starts again with every write, and a node that returns erases none;
- the governor cuts by room and weight, and freezes only a room that runs away;
- a crowd of readers or pushers stalls no shard, and a sync's state and gaps are right;
- a backlog for another server reaches it, and holds up no other room;
- a handshake whose answer was lost is settled later, and a message that waits for its parent is shown only if nothing held forbids it;
- a cutover holds no request for 60 s, and is refused with the reason if the copy is too slow.

### Seeds 701 to 710: nine passed, and one found a bug

The seeds were fixed beforehand. Each run had four cores of a machine at a load average of 50 to 115, and the newest commit at its start. All runs are listed.

| Seed | Commit | Set-up | Faults | Verdict | Longest outage |
|---|---|---|---|---|---|
| 701 | 0df75a93 | Three nodes, `--press --everyday 10` | `move+storm` | Passed, with 32 cuts by the governor | 23 s |
| 702 | 0fdd279c | Five, `--everyday 20 --rate 20` | `kill-minority`, `erase`, `move+kill-minority`, `pause-minority` | Passed | 9 s |
| 703 | c730f5c3 | Three, `--hosts --everyday 20` | `pause-holders`, `move+pause-minority`, `move+flip`, `partition-leader` | Passed | 35 s |
| 704 | eed73ba0 | Five, `--hosts --rate 20` | `pause-then-erase`, `move+pause-then-erase`, `move+cut-links-both-ways` | Passed | 27 s |
| 705 | 218114f0 | Three, SQLite | `move+pause-then-erase`, `pause-leader`, `supervisor`, `stutter` | Passed | 21 s |
| 706 | 218114f0 | Three, `--hosts --expire`, at first beside another trial on the same cores | `kill-minority`, `move+pause-holders` | **Failed:** no cutover succeeded, and the run was stopped. [A pause had blinded the governor](bugs/a-pause-blinded-the-governor.md) | |
| 707 | 6ed5b65a | Five, `--everyday 20 --rate 20` | `rolling-restart`, `resize` | Passed | 3 s |
| 706 | d2fd1fb5 | As before, after the fix | The same, and `kill-all`, `cut-links` | Passed. The pause need not have met a count again | 14 s |
| 708 | 8ec5125d | Three, `--hosts --press` | `move+erase-twice`, `move+pause-holders`, `deaf` | Passed, with 70 cuts by the governor | 14 s |
| 709 | 20221e95 | As 702 | As 702 | Passed | 15 s |
| 710 | 70fb6160 | Three, `--hosts --everyday 20` | `move+pause`, `slow-links`, `move+erase-twice`, `move+power-minority` | Passed | 15 s |

Three runs of other testers failed in the same hours:

| Run | Failure | Cause |
|---|---|---|
| Seed 605 at eed73ba0, three nodes, `--everyday 300 --press`, on full cores | `timelines`, `answers` | [A link that waited in the inbox](bugs/a-link-that-waits-in-the-inbox.md), and overload |
| The suite's `leader-and-minority`, at b91c53f1 | `push` | [Pushers stopped](bugs/pushers-stopped-after-a-change-of-fronts.md) |
| Seed 1, three nodes, `--hosts`, `erase-twice` and `move` | `answers`: a join took 79 s, and ended in the cutover | Inferred from the timing alone. Such a join waits up to 8 s for keys, under a lock that outlives its front by up to 20 s. Nodes died 2, 27 and 52 s after it began |

### While the fixes were landing: two runs passed, two failed, and one was not judged

The test suite and other work shared the cores, at a load average of 75 to 280. Seed 605 could use any core, and the others had four.

| Run | Faults | Verdict |
|---|---|---|
| Seed 601 at 56342db4: three nodes, `--press`. The governor cut 28 times | `kill-all`, `lose-overlap`, `pause-then-erase` | All 13 promises held. The longest outage was 25 s |
| Seed 602 at d8673581: three nodes, `--hosts`, a crowd of 200 | `kill-leader` with `clocks`; `power-all`; `cut-links-both-ways` with `pause`; `partition` with `slow-disks` | All 13 held. The longest outage was 20 s |
| Seed 603 at 7829be3f: five nodes, `--hosts --press --everyday 50`, a crowd of 100 | `erase` with `processes`, the first of five | **Not judged.** The pairing was the checker's mistake: one fault looked for processes on a node that the other had killed |
| Seed 604 at 55f57bb8: the same set-up | `erase` with `slow-links`; `storm` with `cut-links`; `roll-back`; `full-disks` with `kill-leader`; `move+kill-leader` | **Failed `answers`,** before the audit. The cluster healed after each fault, but every `cairn move cutover` was refused, as the copy was a minute or more behind |
| Seed 605 at 59817eff: twelve nodes, `--everyday 500 --scale 0.02 --processes 3 --rate 20` | `kill-minority`, `erase`, `move+kill-minority`, of four | **Failed `answers`,** before the audit. The cluster healed 23 s and 17 s after the five returned, but `cairn move start` had neither ended nor given up after 300 s |

Seed 605 was started again at 10dc444a, with `kill-minority` alone, and stopped for lack of time. **So the check was not repeated after the last fixes, and no run on twelve nodes reached its audit.**
Nothing ran at 1,000/s, or with a rolling restart.

Pairs of faults and crowds came from a script around the checker. A crowd is one room whose members each have a pusher. After each message, every pusher must get it, and every member
makes three first syncs that must show it, and a fourth that hangs up after 0.3 s. All 12,300 of those syncs showed it.

**The logs.** No room was frozen. Seeds 601 to 603 had no traceback. Seed 604 had 279, of which 177 were for the full disks. It and seed 605 had about 100 of uvloop's "Fatal error on SSL protocol", on connections that had closed.
In seed 605, remote servers were written off eight times because the outbound log was full, at the smallest budget.

**Other testers' runs,** as they reported them, all on busy cores:

| Run | Verdict |
|---|---|
| Three nodes, `--press --everyday 10`, `move+storm` | **Failed `state`:** a reader kept an old topic after a limited sync with no events. The cutover's outage was also 92.9 s. 50199067 has since changed where a sync may stop. Both causes were found later: [the topic](bugs/a-cutover-hid-messages-from-matrix-js-sdk.md), and long polls that the checker repeated in full. Seed 701 repeats the run |
| Seed 301 at 58826b11, `--hosts --everyday 50` | **Failed `delivery` and `everyday`:** 12 events were never sent to a healthy server, and 61 came before a parent |
| The same at 4196be08 | **Failed `everyday`:** 3 came before a parent. The cause was [thinned replays](owed-until-shown.md) |

### Twelve nodes on one machine

Each had compaction by hand and `--rate 20`, and moved to twelve more nodes on the same 32 cores. The faults were `kill-minority`, `erase`, `move+kill-minority` and `pause-minority`, each of five nodes.

| Run | Verdict |
|---|---|
| Seed 605 at 15aebef3, `--everyday 500 --scale 0.02 --processes 3`, with other work on half the cores | All 14 promises held. The cutover's longest wait was 8.5 s |
| Seed 606 at 1a8e1e14, `--everyday 1000 --scale 0.05 --processes 4 --press`, also with `rolling-restart`, for 886 s at load averages up to 200 | **Failed `answers` twice,** and the other 13 held. A request waited 61.3 s in the cutover. A 401 was the checker's own mistake (below) |
| Seed 801 at 7147cd68, with the options of seed 605 | All 14 promises held. The cutover's longest wait was 3.2 s |

In seed 606 the load's longest sync rose from 4 s to 95 s during and after the rolling restart, while the checker's own clients, which choose a node at random, mostly got prompt replies to sends.
The load's clients move to the next node when theirs stops, so restarting the nodes in order may gather them all on one. That is a guess.

### What changed in the checker since 0.5.0

| Change | Effect |
|---|---|
| A cutover's 60 s apply to every request, and to the load's replies | Stricter |
| Unverified rooms are excused by their IDs. Links are also cut both ways under load | Stricter. The new fault changes which faults a seed draws with `--hosts` |
| Scripted servers ask for an event's missing parents | **Looser, and since undone.** `delivery` required that a healthy server be sent every event, and for a time also counted those that it fetched. Seeds 602 and up ran with `pulls` off in `Peer` and `Visits`, as in 0.5.0. Scripted servers have since stopped pulling |
| A governor's cut is excused by the room's bytes for its weight, and no longer by the age of other rooms' messages | It follows the new rule, and adds a check that a light room does not pay for heavy ones. A room's size is what it held at the cut. Before seed 701 it counted all its events of the run |
| A long poll that is repeated keeps its first deadline | Its wait was always counted from that deadline. So a quiet poll that was cut off is no longer blamed for sitting out its timeout again. A second reader, a model, accepted it: no limit changes, and the first attempt still waits in full |
| A probe finishes a send's repeats before it logs the sender out | A repeat that raced the logout rightly got a 401. A second reader, a model, accepted it: the same repeats are drawn and judged |
| `--expire` compacts its room by hand | Only the set-up changes |

## The checks of 0.5.0

An independent checker, a model, ran these on one shared machine of 32 cores. The seeds were fixed beforehand.

### At 9d28b31: four runs passed, and one was stopped

An independent checker, a model, ran these side by side on 22 cores, at a load average of up to 355. No seed was repeated on this commit, and no check was changed.
Each `local` run had `--everyday 50` and compaction by hand, and five nodes on four cores unless it says otherwise.

| Run | Faults | Verdict |
|---|---|---|
| Seed 420, `--nodes 12 --hosts`, on ten cores, with 649 s of load | Five killed, partitioned, erased, without power and paused; `kill-leader`; `move+kill-minority`; `power-all`. Time ended before the other twelve that were named | All 14 promises held |
| Seed 301, `--hosts` | `partition-leader`, `move+pause-leader`, `corrupt-engine` | All 14 held, **one by 0.2 s** |
| Seed 426, `--hosts --press`. The governor cut 29 times | `corrupt-engine`, `roll-back`, `flip` | All 14 held |
| Seed 423 of an earlier tester's load and checker, with 17,209 requests of 58 kinds | Seven pairs of cuts, lossy links, pauses, a stop and a killed etcd | Passed |
| Seed 422, `--press` | `stutter`, `erase-twice` | **Not judged.** Stopped for lack of time, as its move began. Some sends had waited 138 s, for a cause that was not found |

Seeds 421, 424, 425 and 427 to 431 were planned, and not run.

**Seed 420.** All 32,359 events of `everyday` reached their members and servers, and the longest reply took 32 s. The outage was 3.8 to 5.8 s after the loss of five, 31 s in the cutover, and 20 s after the power loss of all.
During the move, the p99 of the checker's own requests was 144 s.

**Seed 301.** Its cutover and the healing after it took over five minutes, with an outage of 59.8 s of the 60 allowed. That limit is applied only to the checker's own sends and pushes.
Replies to `everyday` had a median of 37 s over the run, and the longest took 224 s. So this pass does not show that a move which is short of CPU keeps every send under 60 s.

**Before, at 2fb14ce.** Other work shared these runs' four cores, at a load average of 110 to 190. No move ended.

| Run | Faults | Verdict |
|---|---|---|
| Seed 401, `--hosts` | `move+deaf`, the first of three | **Failed `answers`.** `cairn move start` had not ended after 300 s |
| Seed 405, `--hosts --engine sqlite` | `storm`, `move+pause-leader`, of three | **Failed `answers`.** `cairn move cutover` had not ended after 300 s |
| Seed 403, `--press` | None was reached | **Timed out** after 1,100 s. For nine minutes the median send took 5 to 60 s |
| Seed 406, `--hosts --expire` | `kill-minority`, `storm`, and the copy of `move+corrupt-engine` | **Not judged.** Stopped when the final commit was ready |
| Seed 402 of the tester's load | Seven pairs, with two erasures | Passed |
| Seed 404 of a tester's load for two Cairns that federate | Four rounds of up to three, one with their link down for 45 s | Passed |

Seed 407 was not run. Both failures came before the audit, and look like the open [`slow-move`](bugs/a-starved-copy-never-catches-up.md): the old cluster served slowly, and the copy stayed 10 to 69 s behind. Neither was repeated with CPU to spare.
Most lines of their progress blamed a read that no second member of etcd had confirmed. Such a read hides the advice to free CPU, and by itself keeps a copy from counting as within reach.

**What no run checked.**

- At 9d28b31: `--expire`, a cluster that starts on SQLite, clock jumps, full or slow disks, a move under `--press`, and federation with another Cairn.
- The brief's sizes: 600 GB, rooms of 2 million events, the 50,000 late events, 800 servers asking at once, and 2,000 events/s. Nor any target for speed.
- Backups and restores, upgrades, key rotation, adding or removing nodes, `cairn node lost`, a rehearsed or aborted move, rate limits, isolation of memory and time, and stock servers and clients.
- The rest of [the manual's list](../docs/developers/faults.md#limits), but for what the testers' loads add, such as `cairn verify`, device lists and room upgrades.

### Up to 1e75615: the checker's own load failed

| Run | Verdict |
|---|---|
| Seeds 201 to 212, of which 209 to 212 ran on 1e75615 | Passed |
| Seed 213: twelve nodes for ten minutes, `everyday` at 50/s, five lost, and a move | Passed |
| Its own load and checker, seed 215 | **Failed.** A starting node ran a write whose client had hung up |

Of the four faults that were added for the worst bugs of 0.4.0, three fail at 1d82e6c. `write-across-cuts` did not, until it was [sharpened](aimed-faults.md).

### Seed 301 at bc45314: failed

`local --everyday 50 --seed 301 --hosts` (`partition-leader`, `move+pause-leader`, `corrupt-engine`) had two clusters of five nodes on four cores. `cairn move start` had not ended after 300 s, so nothing was judged.
A developer, a model, repeated it twice, with the same wait: [the copy kept pace, but never came within 3 s](bugs/a-starved-copy-never-catches-up.md). With that fixed, the same command passed on four cores, in one run.
The checker now keeps what such a command printed.

## The final check of 0.4.0

No run was repeated, and no check was changed after one of these failed.

### Seeds at da6f4eb: one failed

They shared 32 cores for 23 minutes, up to 10 at a time, at a load average of up to 205. A seed with two moves took 2 to 7 cores for 4 to 9 minutes, so 50 did not fit.

| Verdict | Seeds |
|---|---|
| Passed | 35, among them the nine that had not finished at 4760127 but for 43. Also `stay-down` |
| **Failed `answers`** | 24 |
| Not run | 8, 10, 15, 16, 18, 20, 28, 32, 34, 37, 39, 43, 46, 49. Seed 43 passed at c340c09 |

**Seed 24.** Our last member left a remote room 0.6 s into `kill-holders`, just after their join had been acknowledged. After 3.2 s they got a 403, "You are not in this room". No other promise broke.
The cause, from reading `_by_handshake`: the first attempt left the room, so its repeat found the server no longer in it, and asked the member's own shard.
That had not yet heard of the leave and said "join", for which there is no branch. `tests/actions/test_repeated_leave.py` holds that message back, and got the same 403.
Since 2ec10a2 the room holds such a reply until its effects have applied, as it does for any other repeated state. The test passes, and so did seed 24, once. A seed does not fix the interleaving, so the test is the better evidence.

`resize`, `--expire`, and `power-all` twice under `--press` passed at 4d5d33f.

### Twelve small machines at 6f90d3a: passed

All 14 promises held. Only ea3dacc, which shortens the holds of `/sync`, came later. It falls short of the half hour that was asked for: 22 minutes of load, of which 18 were on the twelve,
with `everyday` at 50/s beside the checker's own traffic, and no `--press`. So the governor cut nothing, and the disks peaked at 32% of the budget.

The command was `external --seed 1307 --everyday 50 --scale 0.001`. The nodes were virtual machines of one AMD EPYC core, about 90% busy around the faults, with RocksDB and a budget of 6 GB.
The load had four cores. The server moved to three other machines of two cores, with SQLite.

| | |
|---|---|
| Events of `everyday`, all acknowledged, and delivered in order to all their members and healthy servers | 65,774 |
| p50 / p99 / longest, s: to the reply | 0.15 / 22 / 39 |
| To a member's `/sync` | 0.52 / 46 / 77 |
| To a remote server | 0.36 / 22 / 57 |
| Events judged by the oracle; rounds of `cairn compact` | 85,532; 83 |
| The copy of 87 MB; the cutover; its seal | 85 s; 7 s; 1.2 s |

| Fault, in order | Outage, s | Fault | Outage, s |
|---|---|---|---|
| Pause five for 8 s, to copy their disks | 19.2 | Power loss of all, and five return with disks 10 minutes old | 55.2 |
| Kill one | 3.1 | Pause five | 8.5 |
| Power loss of five | 5.1 | One slow, lossy link | 4.0 |
| Partition five | 5.2 | Kill seven | 23.7 |
| Five cannot send | 8.5 | Erase five | 24.7 |
| Power loss of all | 18.8 | Power loss of two, during the copy | 4.0 |
| Five cannot hear | 6.1 | The cutover | 4.4 |
| Five slow disks | 4.1 | Of the new three: power loss of one | 3.8 |
| Partition six from six | 19.5 | Partition one | 3.8 |
| One link at 1 Mbit/s | 2.0 | Power loss of all | 19.0 |
| Kill five | 13.9 | Pause one for 10 s | 9.8 |

The nodes logged no traceback, and no old node still had its key's file. `cairn move start` printed a warning of a coroutine that was never awaited, while a shard had no owner.

### What changed in the checker

| Check | Was | Is |
|---|---|---|
| A room has fewer events than `--keep-newest` | Always a failure, though the governor may cut to the present | Excused only if the ballast, which only the governor cuts, has lost messages as young, and they were of age. No run since has filled the floor, so only doctored records show the excuse |
| An upload is refused for 240 s | Always a failure, though the checker fills the share itself | Excused only if the server reports the share 90% full, and the checker has sent that much. A share of 8 MB first refused at 97% |
| The server's oldest messages outlast the faults and the flood | Not checked | Required without `--press`, while half of the room for history is free |

The check of uploads at first failed a right server once, by asking with the old cluster's token just after a cutover (83797a0).

The checker still fails bcea580 on dead and re-keyed servers, joins to their rooms, a written-off server's bans and invites, invites that cross a leave, and the flood. That run had a patience of 60 s.
A second, without those probes, fails it on expired anchors.

## The check at 4760127

The source changed three times while it was being checked, each time for something that a run or a test had found. No check was changed after a failure.

### Twelve machines at 4760127: passed

All 14 promises held. The 35 faults and the move took 27 minutes, in 1,816 s of load, as at d0ac8f2. That is short of the 30 minutes of faults that we had meant to run.
It was the fifth start of this run in a day, each on other code. One on 2e4a1e6 was stopped before its first fault, for this commit.

| | |
|---|---|
| Events of `everyday`, all acknowledged, and delivered in order to all their members and healthy servers | 1,814,910 |
| Members told of a cut; requests for `/state_ids` | 0; 0 |
| p50 / p99 / longest, s: to the reply | 0.07 / 49 / 113 |
| To a member's `/sync` | 0.30 / 47 / 169 |
| To a remote server | 0.26 / 28 / 60 |
| Events judged by the oracle; the governor's cuts; the disks' peak | 119,617; 186; 62% |

- Outside the move, no event took over 43 s to reach a member. During it the lag grew for two minutes, so the margin against compaction is thin: at 39d8cb0, members were overtaken at about this lag.
- No healthy server of `everyday` was written off. Slow and hanging ones were, mostly because "the outbound log is full". That writes off whoever is behind the middle of the log,
  which after a power loss could include a healthy server. So the earlier write-offs may have had that cause, which was [removed after this run](our-own-outages.md).
- The cutover took 7 s.

### Twelve machines at 2afe131: failed `everyday` and `saved`

The same 35 faults and the move took 30 minutes, in 2,008 s of load. The other 12 promises held.

| | |
|---|---|
| Events of `everyday`, all acknowledged, and read in order by all their members | 2,007,701 |
| Members told of a cut; requests for `/state_ids` | 0; 0 |
| Deliveries to servers that never came / that came before a parent | 1,768 / 35 |
| p50 / p99 / longest, s: to the reply | 0.15 / 105 / 156 |
| To a member's `/sync` | 0.47 / 116 / 159 |
| To a remote server | 0.30 / 34 / 82 |
| Events judged by the oracle; the governor's cuts; the disks' peak | 129,924; 195; 66% |

- **A healthy server was written off again,** from the instant of a power loss of all nodes. So the pending loan, which 2afe131 had just fixed, was not the cause, or not the only one. All the examples kept name one server, and 1,768 events is about 20 s of its traffic.
  A real server would have fetched them. 4760127 closes another possible cause, and logs the reason of every write-off.
- **`saved` failed in 18 rooms, for "too much was compacted".** The six that the verdict spells out had about 30 events left, where 60 are required. The log had said that the floor, 2.75 GB, left no room for messages, and with `history.min_age=0s` the governor then cuts to the present.
  So the server did as its manual says, and the check overlooks the governor. This run was 160 s longer than earlier ones. The failure stands, and the check needs replacing.
- **The cutover waited 194 s for the copy,** whose lag grew by a second a second while `move status` named no problem. In the three runs before, it had taken 46, 65 and 9 s. By reading, the busiest shard's log was trimmed again each time before the copy had adopted its segments (2e4a1e6).
  Our first suspect, the claims of space from ad920a8, does not fit: the 9 s came after it.

### Seeds

Each had a machine to itself. An odd seed has 3 nodes and an even one 5, seeds 2, 3, 6, 7 and so on use SQLite, and multiples of five have `--press`.

| Commit | Machines | Passed | No verdict, as a move's command took over 300 s | Other |
|---|---|---|---|---|
| 28343cc, a preview | 4 cores | 10, 13, 19, 33, 40, 45 | | **35 failed** |
| 2afe131 | 4 cores, but for ten of the five-node seeds | 44 | 14, 18, 22, 25, 26 | 31's machine was lost |
| b271cf7 | 8 cores for moves with five nodes, and moves under `--press` | 47 | 13, 29 | 45 was stopped for the next commit |
| 2e4a1e6 | 8 cores | 13, 14, 25, 26, 29, 35 | | The rest were stopped for the next commit |
| 4760127 | 8 cores | 41 | | 4, 5, 30, 40, 43, 45, 47, 48 and 50 did not finish or start, for lack of time |

All seven without a verdict had two clusters on 4 cores, at a load average of about 25 or more. Six were run once more on 8 cores, to tell starvation from a hang, and passed in under five minutes. Seed 25 passed there on the next commit. The chase of the trimmed log would explain them too.
`resize`, `stay-down`, `--expire`, and the run that fails bcea580 all passed on 2afe131 and on b271cf7. The whole test suite, with the four planted faults and the doctored records, passed with the new judge.

**Seed 35 broke `saved`, `compacted`, `timelines` and `answers`.** Its two moves on 4 cores took 14 minutes, in which the checker's uploads filled their share, which explains `answers`.
But 77 acknowledged events of one room were still unreadable 150 s after the load had ended. They all descend from a demoted moderator's topic, which was acknowledged 95 s after it was made, and before its parent.
The likely cause is that it was soft-failed, and not stored for want of space, so that its children waited in the inbox (2879bdb). The nodes' disks were gone by then, so that is not proved.

## The runs that found the causes

The run at d0ac8f2, below, failed and left nothing to explain it. So `everyday`'s readers were given [trails](../docs/developers/faults.md#running-it), and the same run was made twice more, with the same 35 faults.

### At 39d8cb0: failed `everyday` and `answers`

The server was that of d0ac8f2, give or take a few commits. The audit was stopped unfinished, so the other promises have no verdict.

| | |
|---|---|
| Events offered / acknowledged / read by all their members | 1,889,361 / 1,881,396 / 1,792,069 |
| Deliveries that never came | 591,705 |
| Events that came without a parent, to members who were told of a cut / who were not | 1,176 / 0 |
| p50 / p99 / longest, s: to the reply | 0.13 / 111 / 265 |
| To a member's `/sync` | 0.83 / 150 / 498 |

The trails showed three causes, where we had assumed one:

| Seen | Cause | Fix |
|---|---|---|
| During the move, a member's 19 pages took 72 s, and the slowest page 20 s | Each member event in a page opened an old pack for its `prev_content`, and pages went to fronts without the member's session | c2dbbae, 5c4a369 |
| Before the move, on a healthy cluster, 65 members' rounds took under a second, but their events were a minute old, and came at 0.4 s a second | The events were late into the room. The readers were not behind at all | Not proved, but likely the next |
| After the last partition had healed, every member of the busiest room stopped at one event. For four minutes a healthy, idle cluster answered 429, also to three servers that had next to nothing in the inbox | Events that were set aside behind an EDU could not be let through while the inbox was full, and it was full of their children | 4756dca, 8623e04 |

Our earlier guess, that the fronts' memory does not outlast a restart, was at most a part of the first. And the lag did not begin with the move: reports by the minute had hidden that it began a minute earlier.

**The event without a parent at d0ac8f2 did not come again,** so it stays unexplained by direct evidence. Three ways were since found and fixed (336085a) in which a room went past a parent that could have been had, always behind a marked gap.
That fits the 652 requests for `/state_ids`. But this run had 4,262 of them and no such event.

### A trial whose code changed as it ran

It began on eb7d3a3, and took b091b5d and then 28343cc when all nodes restarted, so it is no verdict on any of them. One fault came 47 s early, and the last six were in another order or new.

**It found a regression that was twelve minutes old.** After "pause five, then erase five others" the shards piled on the two untouched nodes, and none moved for three minutes. One worker was at 100% while nine machines were over half idle,
and 320 rooms fell up to 150 s behind, against 37 s in the run before. Handovers that waited for a busy heir held up all balancing (e6e9428, fixed in 28343cc).

**Members now passed:** all 1,741,247 events reached all of them, in order, and none was told of a cut. The longest lag was 151 s, around the cutover, and those rounds took 0.3 s, so the events were late into their rooms.
The longest that a member took to fill one sync's gaps fell from 217 s to 42. No server was asked for `/state_ids`. The same fault again, on 28343cc and SQLite, cost 104 s of lag that was gone a minute later.

**It still failed `everyday`, in a new way.** Healthy servers were written off, so 5,051 deliveries to them never came, and 139 events reached one before a parent. The other 13 promises held.
A write-off logs nothing. By reading, the outbound log took a loan of space that was only pending for a full share.

### The judge of removed keys

Seeds 13, 33 and 19 had failed `state` with a topic that resolution had removed. The specification's `state`, `state_after` and `timeline` are lists of events, which can add or replace a key and never remove one. So the judge was wrong.

| Allowance, for a key that the oracle lacks | Outcome |
|---|---|
| Any contested event that was not rejected | The old one. It fails a slow reader who rightly keeps one of our topics, and passes one who is left with a contested topic that was replaced long ago |
| Any event that once held the key | Proposed below, and not built. It passes a reader who missed every later topic |
| The oracle's value at the end of the reader's last sync that had the key, or one that came and went within a later sync | Chosen. The extremities at each sync are worked out from what that reader was shown |

- The records of seeds 13 and 33 pass under it, unchanged.
- **Seed 19 could not be traced,** as its record was not kept. It passed when run again, with no key removed, which shows nothing.
- The record now has the state that each sync told. In 11,483 replies of three runs, the reader's topic was the oracle's after every one, but for seven removals. The new rule allows all seven, and the old one would have failed three.
- A second reader, who had not written it, approved it: the old check was wrong, and the new one is stricter for contested values. They saw one risk, of a false failure only: a fork's tip that a cut hid from the reader is missing from its extremities.

### Other servers' troubles, again

With 3 nodes, `--hosts` and one kill, the checker's newer kinds still fail bcea580:

| Kind | Broken at bcea580 |
|---|---|
| Dead and re-keyed servers, and joins to their rooms | `state` 13 times, `timelines` 9, and `answers` for a join that never succeeded |
| A written-off server, with its bans and invites | `delivery`, `to_device` |
| An invite that crosses a leave | `saved`, 3 or 4 times |
| Expired anchors | `timelines` twice and `compacted`. This needs a run without the kinds above: after their failure, requests get only 2 s, and the probe's did not finish |
| A stranger's flood | `isolated`, in two runs of three. The other ended at 1.9% of the budget, with no refusal |

`resize`, and `--expire` with `power-all`, passed at about dad233c.

## 0.4.0 at d0ac8f2

These ran on d0ac8f2, once each, and no check was changed after a failure. Later changes to the server were in none of them. They include 441799f, which changes where the governor cuts.

| Where | Faults | Verdict |
|---|---|---|
| Twelve machines, seed 1306 | 35 and a move, in 1,846 s of load | **Failed** `everyday`. The other 13 promises held |
| One machine, seeds 1 to 50, two at a time on 8 cores | Two each | 47 passed, 13 and 33 **failed** `state`, and 40 gave no verdict |
| The four planted faults | | All caught |

An odd seed had 3 nodes and an even one 5. Seeds 2, 3, 6, 7 and so on used SQLite, and multiples of five had `--press`.
Shortly before d0ac8f2, a trial on the twelve machines passed all 14 promises. It had 18 minutes of load and far fewer faults, and none of them during its move.

### The long run failed as the last one did

| | d0ac8f2 | The trial | 1604f12 |
|---|---|---|---|
| Events of `everyday`, all acknowledged and delivered to their servers | 1,844,564 | 1,092,026 | 2,218,690 |
| Deliveries to members that never came | 65,925 (0.18%) | 0 | 57,128 (0.13%) |
| Events that came without a parent, to members who were told of a cut | 1,624 | 0 | 354 |
| The same, to members who were not | 3 | 0 | 0 |
| Time to the reply: p50 / p99 / longest, s | 0.10 / 68 / 128 | 0.05 / 8 / 19 | 0.17 / 29 / 73 |
| To a member's `/sync` | 0.60 / 124 / 347 | 0.26 / 33 / 42 | 0.46 / 81 / 365 |
| To a remote server | 0.28 / 26 / 61 | 0.17 / 10 / 26 | 0.63 / 24 / 40 |
| Longest that a member took to fill one sync's gaps, s | 145 | 10 | 189 |

The oracle judged 121,978 events. The governor made 164 cuts in the rooms that press it, and the disks peaked at 60% of the budget.

Through the 23 faults before the move, no event took over 51 s to reach a member. The lag began with the four faults during the move, when both clusters shared the machines and each fault hit both.
By the minute, from the 21st, the longest was 81, 131, 187, 217, 260, 298, 299, 309 and 347 s. So it kept growing on SQLite, with a fault every 30 to 60 s. Fronts now serve such members from memory, which was meant to end this, and did not.
A guess, not tested: that memory does not outlast a front, and this run restarted every front during the move and again after it, besides starting a new cluster.

**One event came to three members without its parent, and they had not been told of a cut.** It was the same event for all three. The cause was not found, as `everyday` keeps no record of its events.

| Candidate | Evidence |
|---|---|
| The room went on from a peer's word for the state, behind a marked gap. That is allowed, but `everyday`'s readers ignore the mark | Its servers were asked for `/state_ids` 652 times, and in the trial never |
| The cut was reported beside the timeline, where those readers do not look | Only read |
| The server left an event out, or put it late | Not excluded |

The next step is for `everyday` to note the marks that a member was given.

Also seen:

- After two of the losses of the majority, fronts logged about 500 tracebacks for to-device messages of healthy servers, refused with a retry for lack of space. All 40,119 arrived.
- Before any fault, `cairn status` was not ready in 4 of 82 samples, as shards were being handed over.
- Of 87 rounds of `cairn compact`, two ran out of the checker's 120 s, both during the move. The median was 9 s.
- The cutover's 18.3 s was in one room, across the handover. Rooms had already been waiting up to 12 s before it.

### The three seeds

**13 and 33: the server was right.** In each, a remote moderator set the topic and was demoted, and resolution later removed the key. The oracle and `/state` agree that the room has no topic.
`/sync` cannot say so, and the judge excuses a reader who is left with the moderator's topic. These readers were slow, and were left with one of ours.
In seed 13, three synced at 67.7 s and 71.8 s, and the moderator's topic came and went between. In seed 33, the oracle gives our topic for the extremities at one sync, and none at the next.
The allowance should be for any event that once held the removed key. It has not been widened, so both seeds stand as failed.

**40** (`slow-links`, `move+processes`, `--press`, 5 nodes) ended when `cairn move start` had not returned in 300 s. It shared 8 cores with seed 10, which was also moving five nodes under `--press`,
at a load average of 120 to 155. Sends were taking 3 to 4 s, and a copy must lag by under 3 s. So starvation is the likely cause, as it was at a70ab36, but the copy's status was not kept.

### Seeds on 441799f

Eighteen seeds were started, each alone on 4 or 8 cores. Seeds 1, 3, 5, 7, 9, 10, 11, 15, 17, 20, 21, 25, 30, 40 and 50 passed. Seed 40's pass on a machine of its own fits starvation.
Seed 19 **failed** `state` as 13 and 33 had: one reader kept a topic that `/state` and the oracle lack. Its syncs were not traced. Seeds 35 and 45 had not ended after five minutes, and are not counted.

## Up to 0.3.1

All had `everyday` and compaction running.

| Where | `everyday` | Faults | Commit | Verdict |
|---|---|---|---|---|
| Twelve machines, `--press` | 1,000/s | 43 in a random order and a move, in 32 minutes | 1604f12 | **Failed** `everyday`. The other twelve promises held |
| The same | 1,000/s | The same in another order, in 31 minutes | d3890f1 | Passed |
| One machine, 3 or 5 nodes, both engines, `--hosts` | 50/s | Seeds 1 to 50, with `--draw 2`: each of the 32 faults by itself and during a move. Ten had `--press` | 1604f12 | All passed |
| One machine, 3 nodes | 50/s | `resize`, `stay-down` | 1604f12 | Passed |

Two small changes to the server came after these runs: 6aa6311 takes out a suspect in the failure, and 9601184 sets more aside for the log.
Seeds 1 to 24 passed again with both. No run on twelve machines has had them.

**In the run that failed,** no write was lost and no state was wrong. After the cutover, three of the 600 online members, each in 14 rooms or more,
fell up to six minutes behind, and compaction overtook them. They were told of a cut 29 times, but `everyday` requires that every member gets every event.
The run sets `history.min_age=0s`, so the governor may cut what is minutes old. The [journal](checking-the-promises.md#the-last-run-failed) has what is known of the cause.

| The two long runs | 1604f12 | d3890f1 |
|---|---|---|
| Events of `everyday`, all acknowledged and delivered to their servers | 2,218,690 | 2,105,813 |
| Deliveries to members that never came | 57,128 (0.13%) | 0 |
| Events that came without a parent, all to members who were told of a cut | 354 | 0 |
| Time to the reply: p50 / p99 / longest, s | 0.17 / 29 / 73 | 0.10 / 22 / 45 |
| To a member's `/sync` | 0.46 / 81 / 365 | 0.36 / 37 / 148 |
| To a remote server | 0.63 / 24 / 40 | 0.57 / 23 / 44 |
| Longest that a member took to fill one sync's gaps, s | 189 | 35 |
| Events judged by the oracle | 149,243 | 145,215 |
| The governor's cuts in the rooms that press it, and the disks' peak share of the budget | 154, 79% | 153, 80% |
| Rounds of `cairn compact` that finished, and their median time | 93 of 97, 8 s | 130 of 131, 6 s |

In each run one round was under way at the cutover, and failed. The other three ran out of the checker's 120 s.

### Time to recover

From the long run at 1604f12: `external --rooms 24 --rate 20 --everyday 1000 --scale 0.05 --processes 6 --press`.
It had twelve virtual machines of 4 AMD EPYC cores and a budget of 6 GB, and one of 8 cores for the load, joined by software
tunnels. The run at d3890f1 had other such machines, on which the same load took about a fifth less CPU. Their host cut the power, the network and the disks' speed. Each figure is of a single fault.

- **Outage** is the longest time that any of the checker's rooms went without an acknowledged send. Each gets one
  every 0.5 s. The targets are 10 s after one node dies and 60 s after five, and the aims 3 s and 15 s.
- **p99** is of the time to a reply, for the checker's clients and remote servers, from this fault to the next. A client
  spends 2 s or more on each silent node that it picks, and nothing steers it away.
- **Healthy** is when `cairn status` said so again, from the start of the fault and to within about 2 s. It is blank if it never stopped.
  "Over" means that the next fault came first.

| Fault, on RocksDB | Outage, s | p99, s | Healthy, s | Outage at d3890f1, s |
|---|---|---|---|---|
| None, while the disks were being filled | 1.1 | 0.4 | | 1.8 |
| Kill one node, for 8 s | 1.7 | 1.9 | 21 | 4.4 |
| Kill the leader, for 8 s | 3.9 | 3.4 | 22 | 1.8 |
| Kill an owner and its standby, for 8 s | 4.1 | 3.0 | 20 | 3.2 |
| Kill five, for 10 s | 15.0 | 12.7 | 36 | 4.0 |
| Kill seven, for 5 s | 16.8 | 15.6 | 32 | 15.2 |
| Drain and restart one | 2.2 | 1.6 | 16 | 1.6 |
| Pause one, for 10 s | 3.7 | 2.9 | 18 | 3.3 |
| Pause the leader, for 10 s | 2.2 | 2.3 | 18 | 1.6 |
| Pause an owner and its standby, for 10 s | 3.6 | 5.2 | 15 | 3.4 |
| Pause five, for 10 s | 4.8 | 7.7 | 25 | 4.3 |
| Power loss of one, for 5 s | 3.6 | 2.0 | 16 | 3.4 |
| Power loss of all, for 2 s | 24.9 | 24.3 | Over 45 | 16.3 |
| Erase five, for 5 s | 17.4 | 14.9 | 38 | 5.9 |
| Erase five others, 80 s later | 6.6 | 7.4 | 34 | 10.1 |
| Pause five for 15 s, then erase five others | 9.9 | 10.3 | 56 | 8.1 |
| Roll five back by 17 minutes | 9.2 | 7.3 | 28 | 5.7 |
| `lose-overlap`, with no majority for 14 s | 32.4 | 40.0 | 59 | 28.5 |
| Corrupt the engines of five | 7.6 | 6.8 | 18 | 6.3 |
| Flip bytes in the fragments of five | 1.1 | 0.9 | | 1.3 |
| Fill five disks, for 15 s | 2.0 | 1.5 | 31 | 3.6 |
| Partition five, for 15 s | 5.2 | 9.8 | 33 | 3.9 |
| Five cannot hear, for 15 s | 6.5 | 11.8 | 29 | 5.4 |
| Five cannot send, for 15 s | 7.9 | 10.2 | Over 35 | 4.0 |
| Partition six from six, for 10 s | 12.4 | 13.7 | 19 | 11.8 |
| Cut the link between two nodes, for 15 s | 1.1 | 1.4 | | 1.1 |
| One node's link with 200 ms of delay and 5% loss, for 15 s | 1.7 | 1.5 | 23 | 2.1 |
| One node's link at 1 Mbit/s, for 20 s | 3.8 | 3.1 | 30 | 2.4 |
| One disk at 20 operations a second, for 15 s | 1.4 | 0.2 | | 1.6 |
| Half the clocks two hours ahead, half two hours behind | 0.8 | 0.3 | | 0.7 |

The server then moved to a SQLite cluster on the same twelve machines, so both shared their cores until the old one was stopped.
The copy of 1 GB took 77 s.

| During the move | Outage, s | p99, s | Healthy, s | Outage at d3890f1, s |
|---|---|---|---|---|
| The start of the copy | 1.2 | 2.1 | | 1.7 |
| Kill the leader | 4.8 | 4.5 | 30 | 11.7 |
| One slow, lossy link | 7.8 | 8.7 | 28 | 2.0 |
| Power loss of all | 20.3 | 37.9 | 64 | 30.0 |
| Drain and restart one | 12.5 | 15.2 | Over 39 | 3.2 |
| The cutover, sealed for under 1 s | 7.2 | 8.7 | 78 | 8.6 |
| Stop the old cluster | 1.1 | 1.1 | Over 12 | 2.0 |

| Afterwards, on SQLite | Outage, s | p99, s | Healthy, s | Outage at d3890f1, s |
|---|---|---|---|---|
| Power loss of one | 2.6 | 1.9 | 16 | 3.1 |
| Pause an owner and its standby | 4.1 | 5.2 | 30 | 3.5 |
| Kill five | 22.7 | 17.6 | 43 | 6.4 |
| Kill seven | 16.8 | 21.4 | 35 | 18.7 |
| Erase five | 5.7 | 5.5 | 42 | 10.9 |
| Erase five others, 80 s later | 10.6 | 7.6 | 36 | 6.4 |
| Fill five disks | 8.7 | 6.8 | 47 | 4.0 |
| Five cannot hear | 9.5 | 14.4 | 38 | 5.5 |
| Five cannot send | 11.2 | 13.7 | 37 | 7.2 |
| Partition six from six | 11.6 | 11.2 | 23 | 12.1 |

Outside the move, both targets are met at 1,000 events/s on both engines. The aim for one node is missed by up to 1.4 s. The aim for five was met
at d3890f1, and missed by up to 7.7 s at 1604f12. With two clusters on the same machines, both cutovers missed their target of 5 s, and in each run the loss of one node once cost over 10 s.
[Moving](../docs/moving.md#figures) times a cutover between separate machines, and [Performance](runs-of-the-benchmarks.md#twelve-machines) has kills at 2,000/s.
