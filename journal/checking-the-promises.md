# Checking the promises from outside

## The problem

Each part had fault tests, written with knowledge of its code and so with its assumptions. None ran
rooms, federation, accounts, compaction and a move through the same faults at once. The checker in
`sim/promises/` was written from the promises and the manual, and committed (59c6674) before any of
the server was read. The shape of the compacted answer came from asking a running server.

## Decisions

**Record first, judge later.** The load only writes down what it sent and got. A judge that is wrong
can be mended and run again on the same record, which happened once (below), and Synapse's resolution
code does not slow the load. Judging inline, as `everyday` does, was only reasoned about.

**A load of its own, not `everyday`'s fleet.** The fleet keeps tallies rather than a history, forgets
old events, and has no conflicting state. The oracle needs every event. The price is scale: the checker
is one process. At 250 events/s on a busy machine it passed, but with a p99 of 11 s before any fault.

**And `everyday` beside it.** The fleet's report is part of the verdict, and it found a fault that the checker's
own traffic had never met (below). Two things had to be arranged. Its readers count a compacted event as
undelivered, so compaction by hand leaves its rooms a number of events, worth 90 s of the busiest. An age would
have been simpler, but a clock that jumps two hours makes every event old (only reasoned about). And its clients
gave up after 60 s, which is also how long they waited on a connection that a power cut had left open. They get
the checker's 240 s, and a write is repeated after 5 s.

A second reader went over both. The 240 s hides no wrong answer, but it took away the only bound on a cutover's 60 s, and
the checker never asked whether a refusal came with a retry. It now does, and a fault from outside can carry a limit. The 90 s
loosens no check, but it narrows one: a room of rank r is first cut after 90 r seconds, so of 450 rooms about 22 are cut by hand in half an hour.
It does not bind the governor, which a run on real machines lets cut at any age.

**Hosted rooms, push and remote receipts come on top of the load.** One more of the oracle's rooms is founded by a scripted server,
and every 5 s a newcomer joins a fresh one, so that faults meet the handshake. Push sends one message at a time, since the manual lets a
round drop all but the newest five. Each remote receipt has another reader, in a room of 300, or the next would hide a loss. Against the
server of 3292494, which saved such a room's receipts every 10 s, two kills gave 29 stale reads. Against e74c07e and later, none.

**The budget is pressed with messages.** Uploads were tried first, as they fill a disk fastest. They are part of
the floor, so within 100 s the server was rightly refusing uploads, with nothing for the governor to free. Large
messages in rooms that nothing else compacts give it work for as long as the run lasts, and each checkpoint there
proves a cut of its own.

**Peers hold back during the whole run, not only in the audit.** Otherwise a lost remote event returns
as the missing parent of the next one, seconds later. A peer withholds what the server wrote, showed to
a client, or acknowledged when it had all the parents. An event that may be in the inbox is still served.

**Survival has two tests.** A compacted event has only its signed answer, which the server could give
wrongly. So every acknowledged event must also be an ancestor of the room's last event.

**Reads wait, and writes are hasty.** A stale read needs a request that reaches a paused owner and is
still open when it wakes. So reads wait 70 s. Sends move on after 2 s, which leaves abandoned attempts to
land late and tests transaction IDs. With fencing planted out, reads that were answered 4 to 5 s after they
began gave value 12 where 13 and 14 had been acknowledged.

**The same faults on one machine.** Separate machines are not always to hand, and CI has none. Namespaces give real
partitions, and ext4's shutdown call on a loop device drops unsynced writes as a power cut does. A wrong
static neighbour entry drops packets silently, in one direction, with no firewall. This does not test a
disk's own cache, and the clock jumps reach only Python.

## What it found

| Finding | Cause | Outcome |
|---|---|---|
| **After a move, replaced nodes served under the wrong server name.** Tokens were unknown, peers got 401s and our own events forked, while `status` said healthy. Seen 17 minutes into a run on 12 hosts (seed 100), and then every time with `move`, `erase-twice` | A standby's directory has a placeholder name. Having the signing key was taken as proof of having adopted the real one, but a node made from the operator's older copy gets the key first | Fixed in 687f4ae: the charter records the adoption. Kept as `replace-after-a-move`, which fails before that commit and passes on it. Neither fault shows it alone, nor does `cairn up`, whose nodes share one directory |
| Synced state kept a topic that `/state` and the oracle lacked (seeds 5 and 9) | Two topics conflicted, and their sender had lost power, so resolution removed the key. `/sync` cannot express that | The manual overclaimed, and now says so. The judge allows exactly this: a contested, accepted event whose key the oracle lacks |
| One cut link between two healthy nodes stalls the requests that need it, until it heals (p99 16 to 18 s with two such links among five nodes) | Both still reach the log, so neither loses its shards, and no call was relayed | Calls now go through a third node (cc8906b). The p99 is 4.2 to 5.6 s |
| A node on a saturated link stalls its rooms | Its small heartbeats still pass | It now [gives up its shards](slow-links.md) (c74c0f6). On twelve machines, 20 s at 1 Mbit/s stopped sends for 2.4 s and 3.8 s in two runs |
| **After a second move, a third of the requests got 401s**, for unknown tokens or "another server" | `move start` took the name from the operator's copy of the directory, in which no node had run, and passed the placeholder on | The name comes from the log (af8c4cb). `test_moving_on_from_a_copy_of_the_directory_in_which_no_node_ran` |
| **Five events never reached any member of `everyday`'s busiest room, while their children did** | One request for missing parents timed out during a fault. Another peer then vouched for the state, and the gap stayed | A gap is crossed only once its origin has failed for a minute (2a18b27). `test_a_passing_fault_of_the_origin_opens_no_gap` |
| A first sync had none of the user's receipts, in most runs | A newer receipt had replaced the row while the sync was being built, and lay past its position | The sync gives the newer one (7ac5b45). `test_a_sync_that_overlaps_a_new_receipt_still_has_one` |
| **The 31-minute run on twelve machines failed `everyday`.** Members fell up to 626 s behind, 1.7% of deliveries to members never came, and 209 events came without a parent | By inference from a local copy: members who were behind [read history more slowly than it grew](members-who-fall-behind.md), until compaction overtook them. No run of 8 minutes or less showed it | History is rendered once for all readers (5b460b6). `test_a_gap_is_read_twice_however_many_members_fill_it`. The run then [passed once](#the-long-run-repeated), and [failed once](#the-last-run-failed) for three members. **Still open** |
| With five nodes unable to send, some rooms stalled for the whole 15 s. The other direction cost 5 s | Never proved. Probably [where the shards were sent](where-a-failover-goes.md) | In two more long runs, 4.0 and 7.9 s on RocksDB, and 7.2 and 11.2 s on SQLite |
| **Paging stopped at a gap**, with no notice, when a fault slowed the search for what was missing | After 15 s the server gave an empty page that ended where it began. We first taught the checker to ask again, as the specification allows. But matrix-js-sdk takes such a page for the start of the room | The server now goes past the gap, and the checker is as it was. `test_paging_goes_past_a_gap_whose_peer_is_too_slow` |
| On starved cores, a server's `/state_ids` got no answer in 240 s | Each retry queued behind the same origin's abandoned reads | A read leaves the queue when its asker hangs up. `test_reads_that_were_given_up_never_reach_the_shard` |
| `KeyError` in a callback when a front stops | Two errands of one user are cancelled, the later first | Harmless: the front is stopping anyway |

## The long run, repeated

The fixes had been tried only on one machine, so the half hour was run again at d3890f1, with the same load, budget and faults in a new order.
A link at 1 Mbit/s and a second mute minority were added. It passed, and [Another entry](recovery-times.md#runs) has the figures.

| | 09b1a7a | d3890f1 |
|---|---|---|
| Deliveries to members that never came | 673,236 | 0 |
| Furthest that a member fell behind | 626 s | 148 s |
| `cairn compact` | Never finished after minute 18 | Finished throughout |
| Outage after five were killed, on SQLite | 29.0 s | 6.4 s |

Each is one run, on other machines of the same kind. The first cached no bytecode, which slowed its restarts, so not all of the gain is the server's.

**The 148 s is not explained.** Our first guess was a lack of CPU, as two clusters shared the machines and one had 5% idle. But the load processes'
tallies, sampled every 15 s, show no general lag. Five of the six peaked at 58 s after the power loss and were soon back at 20. The sixth had deliveries 96, 116 and 148 s late,
all of events that fell due while the power was off, with quiet samples in between. No reply took over 45 s, and no filling of a gap over 35 s. So one room's
inbox or one member's sync was probably held up. The tally does not say which, but the next run showed single members held up. A round of `cairn compact` took 90 s just then, and a quicker one might have overtaken that member and failed the run.

The nodes' logs had three kinds of noise, none of which a client saw: uvloop's "Fatal error on SSL protocol" for a connection that had already closed, a traceback
for each log line that a full disk refused, and one `BlobMissing` on an owner that woke from a pause after it had been deposed.

## The last run failed

The same faults were run once more, in a new order, on the final server (1604f12). This time every delivery over 50 s late was written down with its member and room.
`everyday` failed, and the other twelve promises held. The run was not repeated.

| Time from the power loss during the move | What members saw |
|---|---|
| 50 to 180 s, with the cutover at 100 s | Over a hundred were 50 to 150 s behind, most of all in the busiest room. The first run had nothing like it |
| From 180 s, when the old cluster was stopped | Only three were over 50 s behind, and they stayed so for 5 to 9 minutes. They were in 14, 21 and 38 rooms or more |
| From 330 s | Compaction overtook those three, and said so |

The workload's reader fills a limited sync's rooms one after another, and only then syncs again. For the member of 38 rooms, four such passes took 189, 127, 103 and 65 s,
for 30,000 to 67,000 events each. A fault came every 30 to 80 s, so each pass met several, and ended with every room limited again. Some of the cuts were in rooms too quiet for
compaction by hand, so they were the governor's. With the default `history.min_age` it would have refused writes instead (reasoned).

**Why this run and not the one before is not known.** There are four candidates, and no run separates them:

| Candidate | Evidence |
|---|---|
| Slower machines | Before any fault, etcd took 38% of a core against 31%, and the tunnels 25% against 21%. Neither had changed |
| The old cluster was stopped 78 s after the cutover, not 27 s | The clusters shared cores for that much longer. The delay was ours, and the manual allows 48 hours |
| fc30226, which keeps reads waiting on a busy worker so that writes go first | It came between the runs, and a pass is a long chain of reads. Only read, never tested |
| 55d98d0 and 8d43af5, by which `/sync` gives way to writes on a front that is behind | They also came between the runs, and are still in. They could start a lag, though not slow the pages of a pass. Never tested |

So rendering history once shrank the failure, from 1.7% of deliveries to 0.13%, and did not end it. The next step is to time such a member's pages, with and without
fc30226, on one set of machines. That change has been taken out (6aa6311), for its lack of a gain and not on proof of harm. Filling rooms side by side would probably pass, but that changes the test and not the server.

On one machine, the 50 seeds passed at 1604f12 at the first try, seven at a time. An earlier try at a70ab36 ran the ten with `--press` at once, at a load average of 300 to 400. Seed 15 passed.
Seeds 5, 35 and 45 gave no verdict, as `move start` did not return in 300 s, and the rest were not finished. A copy must lag by under 3 s, so starvation is the likely cause, but the logs
are gone. Seeds 5, 25, 35 and 45 then passed two at a time at c16c180.

## Where the checker was wrong

- The first guess for the topic was that the room needed a first topic to fall back on. Seed 9 lost the
  key anyway: resolution starts only from what the forks hold, not from what came before.
- Two runs on separate hosts passed with **no compaction at all**, as `cairn compact` needs a node on its
  own machine and failed every time. A run without compacted history now fails.
- With one node of three paused for five minutes, a request drew that node four times running and used
  up its 240 s. Each request now tries every node before any again.
- The audit waited for events to reach remote servers, but not for to-device messages, and once called two
  lost that had been sent 8 s earlier. Both now get 90 s.
- A fault's outage was charged to the quiet window before it as well, since a gap was counted in the window
  where it began.
- Flipped fragments must be scrubbed before the next fault. `healthy` cannot know of damage that nothing
  has read, and erasing other nodes meanwhile would exceed the minority that is promised.
- A banned user's sync was searched for a later event's ID, and once held it: as an extremity of the signed checkpoint that ended their
  history. Promise 3 needs that checkpoint. That one field is now exempt, and the sync is searched for the event's text too.
- A server with too few fragments passed once, after `cairn compact` had stopped sealing busy shards' rows (3a9fe5d). In the next run it lost
  only three uploads, so the likely cause is that the erased node held none. One file of 3 MB is now uploaded before any fault. Short runs
  still have less in the vault than they had.
- A request that ran out of patience while the governor's cuts were being counted ended the run with no audit.
- A server with fencing planted out passed two of six runs, once fronts turned to a new owner sooner. The first guess was
  that every writer was soon waiting on the paused node, so that no value changed. Hasty writers did not cure it. The
  test then woke the workers a second before their etcd, and caught the plant in eight runs of eight.
- It later missed again, in one run of four. The woken owner heard of its successor through the scribe before it had done any harm, so the verdict was right.
  Waking it while all others were paused still missed one of six. The plant now also answers a lapsed worker's heartbeats a second late (c16c180), and was caught in six of six, each time
  with lost writes. That delay alone, with fencing intact, passed one run. A second reader found the assertion, the load and the length of the pause unchanged. The test accepts any of three broken promises, so
  only the doctored records prove `fresh` by itself.
- Once, the server with that plant never started: a shard's copy did not match the log however often it was rebuilt. The plant had removed all of a commit's guards. So, by our reading, a commit that was in flight at an ordinary handover
  landed on top of its successor's, and forked the log. The plant now keeps the guard on the head, and drops those on the tenure and the seal. It is a smaller fault, and was caught in three runs of three, each time under all three promises.

## Searching the ledgers

Ledgers replaced etcd's data path, so promises 1 and 5 came to rest on new code of our own. It was read, and then searched, by someone who had not written it.

| Way to search | Outcome |
|---|---|
| A model beside the code | Not built. It would prove the model |
| A state machine with effects, as for the cutover | Not built. The commit path is coroutines, and would have had to be rewritten |
| The real coroutines, replayed from their inputs on a loop with no clock | Chosen. A worker and a ledger are each a numbered state, and each step is worked out once. Fourteen scenarios have about 240,000 states, and take a little over a minute |

In each state the real `recover` is also tried with every set of ledgers that might answer. So a loss is found in the state that makes it possible,
and no scenario needs to spend steps on the takeover that would show it.

**The search found no violation,** nor did four larger scenarios of 124,000 to 187,000 states, which were run once. The planted faults found a hole in the search: with a new member sent none of the old records, the scenario for replacement
still passed. A restart is noticed only by a write, and that script had no write between the restart and the review. With one, the fault is found.

It leaves out several shards in one round, crowding, the roster, leases, and more than four faults in a run. Two workers count as equal if they have had
the same answers, in any order, and agree in their calls and in the fields that we compare. That is an assumption.

**Reading found five faults, all outside what is searched.** They were reasoned, not reproduced, and fixed in bba9106.

| Fault | Would have cost |
|---|---|
| The log's format stayed at 1, so a node of 0.3.1 could claim a shard and overlook its ensemble | Acknowledged writes |
| `cairn node remove` did not wait for ensembles to leave the nodes, and any number of members could count as lost | Acknowledged writes |
| One ledger that could not release its records stopped all who wrote to it | A stall |
| A ledger could hold more of one shard than a reply can carry | A shard that never opens |
| A file's version byte had no check | A node that cannot start |

## Other servers' troubles

Crashes lost nothing at bcea580, but dead servers, outages and crossing messages gave wrong answers, and the checker passed it. It now has those kinds, and a flood for promise 7.
Each has rooms of its own, so the oracle's checks are as they were. Expired anchors come after the audit, since the governor drops anchors only once every room has lost its history.

| Kind | At bcea580 |
|---|---|
| Dead and re-keyed servers | Encryption and bans were missing, a banned user joined, plain text was taken, scrollback stopped, and a join whose founder was gone never succeeded |
| A written-off server | Through a proxy's 400 it lost messages, to-device messages, a ban and two withdrawn invites. Through a closed port, with `federation.patience=3s`, the ban and one invite |
| An invite that crosses a leave | Never shown |
| A stranger's flood | Taken without a refusal until the checker stopped, at 2% of the budget |
| Expired anchors, run without the first three | Old messages came again in `/sync` and `/messages`, the redacted one whole |

Running the new checks on both servers also showed the checker's own mistakes:

- **The outage probe passed bcea580 at first.** A TLS connection that is still in its handshake outlives the closing of its listener, which is the likely reason: once the server
  also refused on such connections, bcea580 lost the ban and one withdrawn invite. One that outlived the proxy probably explains a ban that the new server once never fetched. 64 patterns of failing requests did not reproduce that.
- The flood's first transaction was larger than a stranger's whole share, so none was ever taken. They now start small and double.
- Uploads no longer make anchors expire, as their share is set aside. State events do.
- To-device messages that came again after a cutover, with their IDs, were counted against the next outage.
- A re-keyed founder that disowns its old key outranks the host, so a later event under that key stays unverified. That is meant, and the manual now says so.
- On four nodes `lose-overlap` rolled back two, which is no minority. Blobs were lost, and `cairn status` said so. It now rolls back one.
- The judge's test dropped an event from a timeline in which an earlier marked gap could excuse it, which is the likely cause of one miss. It now picks one that no gap covers.

The faults also found a node that could never start again. Its directory had been copied back, and lost power before the copy was synced, which left the mark of its cluster empty.
