# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and the wrong
guesses. Each says which options were run and which were only reasoned about.

The figures are those of the time, and most were taken on a busy shared machine, so compare them only within
an entry. The [manual](../README.md#manual) has the current ones, and [Architecture](../docs/developers/architecture.md)
shows how the parts fit.

[bugs/](bugs/) has one file for each bug that was looked into: who found it, how it showed, its cause, the fix or why it stays open, its cost and its test.
A name such as `rooms/cycle_hides_timeline` is the one under which a tester reported it.

## The log and the cluster

| Entry | Subject |
|---|---|
| [endorsed-lists-of-keys](endorsed-lists-of-keys.md) | Why half of the storage nodes must sign a list of keys |
| [held-for-a-party](held-for-a-party.md) | Counting what a front holds against the party that it is held for |
| [late-writes-go-by-subject](late-writes-go-by-subject.md) | One fence for every step and sender of a late write, and the windows that stay |
| [ledgers](ledgers.md) | Records on a majority of ledgers, with etcd for ownership: half the median, and no less CPU |
| [rounds-in-phase](rounds-in-phase.md) | The ledger in its own process, rounds that share a sync, and a shorter path for a call |
| [commit-log](commit-log.md) | The first quorum log of our own, which lost writes on an old disk |
| [one-scribe](one-scribe.md) | Why twelve machines were slower than three, and one etcd transaction for all workers |
| [overlapping-commits](overlapping-commits.md) | Why a full transaction waited two commits for its reply, and what removing that gained |
| [placing-by-load](placing-by-load.md) | Placing shards by their cost and each machine's speed, and how many workers to run |
| [placing-by-lateness](placing-by-lateness.md) | The quotas that it replaced |
| [starved-machines](starved-machines.md) | Taking all work off a machine that is short of processor time |
| [draining](draining.md) | Handing shards straight to their heirs, and what else made a gentle stop slow |
| [rolling-upgrades](rolling-upgrades.md) | One level for the whole cluster, and the races around raising it |
| [where-a-reply-waits](where-a-reply-waits.md) | Tracing the tail on twelve machines: fixed costs, the slowest machine, and what was tried |
| [holds-by-load](holds-by-load.md) | One measure of load for every batch, priorities, and where twelve machines' cores go |
| [twelve-machines-at-0.6.0](twelve-machines-at-0.6.0.md) | The runs behind the manual's figures: long stages, full size, the morning rush and lost machines |
| [toward-five-thousand](toward-five-thousand.md) | Runs on twelve machines before and after the speed work of 0.6.0 |
| [deterministic-simulation](deterministic-simulation.md) | The cluster core on a seeded clock, network and disk |
| [zones](zones.md) | Racks and sites: why only standbys are placed by them |
| [slow-links](slow-links.md) | A node that is alive behind a slow link, and why it falls silent |
| [where-a-failover-goes](where-a-failover-goes.md) | Age, not SQLite, and what else delayed recovery |
| [taking-over-inside-the-lease](taking-over-inside-the-lease.md) | Acting on a closed port without trusting it, and sharing a dead node's clients |
| [a-dead-nodes-clients](a-dead-nodes-clients.md) | Why a kill at peak took so long: its clients, and not its shards |
| [starting-on-starved-cores](starting-on-starved-cores.md) | Two ways in which a first start never ended |
| [etcd-releases](etcd-releases.md) | Running on 3.4 to 3.6, without relying on what each gets wrong |
| [when-a-disk-may-vote](when-a-disk-may-vote.md) | Stock etcd loses a write when a disk is rolled back. What a returning node does instead |
| [shutting-out-removed-machines](shutting-out-removed-machines.md) | Why each removal renews every key, and how etcd takes that up without a stop |
| [generations-of-the-log](generations-of-the-log.md) | Never restarting a member of etcd, and why routine renewals lost |
| [operations-on-uncommitted-state](operations-on-uncommitted-state.md) | Synchronous state machines on greenlets, with replies held until the commit |
| [leased-pushes](leased-pushes.md) | How fronts answer without a call and are never stale, and ownership without a coordinator |
| [short-turns](short-turns.md) | Pacing, garbage collection and timers on a busy worker |
| [cheaper-fronts](cheaper-fronts.md) | The HTTP server, lingering, shared frames and held replies, each undone and measured |
| [quiet-nodes](quiet-nodes.md) | What an idle cluster spends: polls, calls to etcd, link probes, and full collections |
| [fewer-packets](fewer-packets.md) | Frames on a beat, parked requests in less memory, garbage collection, and naps that did not pay |
| [cheap-requests](cheap-requests.md) | Eager tasks, a tick and one admission queue, each measured, and a front's floor |
| [no-native-module](no-native-module.md) | Ed25519 and TLS in Rust save a front 14%, and why they are not kept |
| [native-edge](native-edge.md) | Where an HTTPS exchange goes, what C and a faster verifier saved, and why batches lost |
| [memory-in-bytes](memory-in-bytes.md) | Classes of memory, and who gives way when one is full |
| [forking-workers](forking-workers.md) | Workers share one copy of their imports |
| [home-fronts](home-fronts.md) | Which front answers a `/sync`. Three ways were built |
| [back-pressure](back-pressure.md) | Where work waits under overload, and a front that stopped taking connections |
| [sharing-a-port](sharing-a-port.md) | Spreading connections over fronts, while some are frozen |
| [watching-from-supervisors](watching-from-supervisors.md) | Metrics that still work when the cluster does not |

## Storage and the budget

| Entry | Subject |
|---|---|
| [a-lasting-surplus](a-lasting-surplus.md) | Why no surplus of the disks costs history, and a rule that was tried and taken out |
| [owners-of-rows](owners-of-rows.md) | Who pays for each lasting row, and the members' pool |
| [consent-to-less-room](consent-to-less-room.md) | History's room shrinks only by a consent that is stored with the change |
| [confirming-a-restore](confirming-a-restore.md) | A backup confirms only what a restore would give |
| [surviving-five-of-twelve](surviving-five-of-twelve.md) | Copies against erasure coding, and the code that failed four losses in 792 |
| [stripes-without-a-catalogue](stripes-without-a-catalogue.md) | Mending blobs with no lock and no record of their layout |
| [engines-without-a-journal](engines-without-a-journal.md) | Why neither engine has a write-ahead log |
| [sealed-tables](sealed-tables.md) | One merge tree in the vault for everything that grows |
| [one-schema](one-schema.md) | Explicit names for calls, longer table numbers, one home for migrations, and counts of durations, jobs and lines |
| [code-by-subject](code-by-subject.md) | The layout of packages, guards on routes, lifetimes of rows, and tasks |
| [sleeping-jobs](sleeping-jobs.md) | One job for expiry, jobs that sleep, tasks with due times, and why there is no change stream |
| [hot-rows](hot-rows.md) | What unsealed rows cost, and why keeping them in memory lost to RocksDB |
| [rewriting-what-was-about-to-die](rewriting-what-was-about-to-die.md) | Why repeated compaction packed each row three times over |
| [budget-governor](budget-governor.md) | Measuring the disks, and not cutting too much |
| [cutting-by-what-is-owned](cutting-by-what-is-owned.md) | Why no reading of a disk enters into a cut |
| [cutting-by-room-and-weight](cutting-by-room-and-weight.md) | Making a flood cost only its own room |
| [classes-of-the-budget](classes-of-the-budget.md) | Shares, loans to shards, and cutting history only for what lasts |
| [pacing-near-the-line](pacing-near-the-line.md) | Why bystanders were late in an outage near the budget, and why it was not the copy |

## Rooms and compaction

| Entry | Subject |
|---|---|
| [cuts-keep-the-graph](cuts-keep-the-graph.md) | A cut drops text and keeps the graph, so no verdict or state depends on when it was made |
| [prove-or-ask](prove-or-ask.md) | Beside a gap: prove, ask, or follow the specification |
| [many-forks](many-forks.md) | Resolving any number of forks |
| [bridges-over-a-cut](bridges-over-a-cut.md) | Keeping a returning server from resetting a room whose path is gone |
| [paths-through-a-cut](paths-through-a-cut.md) | A cut copies an absent server's whole path |
| [overtaken-extremities](overtaken-extremities.md) | An extremity behind an open gap does not count while the state provably continues it |
| [what-compaction-keeps](what-compaction-keeps.md) | Anchors, where to cut, and why the answer is a 404 |
| [what-members-keep](what-members-keep.md) | Pins, thread roots and redacting a message whose body has gone |
| [event-representation](event-representation.md) | An event in memory, and the choice of Ed25519 library |
| [state-as-a-trunk](state-as-a-trunk.md) | Every state that a room has had, at a few bytes a change |
| [resolution-by-conflict](resolution-by-conflict.md) | State resolution that reads only the conflict, and how it is compared with Synapse |
| [incremental-resolution](incremental-resolution.md) | Resolving a fork of four days one event at a time |
| [one-busy-room](one-busy-room.md) | A flat profile that would not shrink, and the queues and cliffs that were the real limit |
| [cheaper-events](cheaper-events.md) | Taking work off a busy room's owner |
| [what-grew-with-age](what-grew-with-age.md) | Cuts, surveys and reclaiming that cost more the longer a server had run |
| [one-straight-pass](one-straight-pass.md) | Fewer instructions and rows for an ordinary event, with no second copy of the rules |
| [off-the-owners-loop](off-the-owners-loop.md) | Snapshots read by the packer, new events known by depth, and why RocksDB's threads grew with time |
| [a-shorter-pass](a-shorter-pass.md) | Huge pages, old auth nodes that are no longer read, and what one room still lacks |
| [half-done-writes](half-done-writes.md) | A refusal that corrupted rooms, what a failing write does now, and the repair |
| [parked-extremities](parked-extremities.md) | Bounding extremities where nobody may merge them, and messages that return from past the horizon |
| [lagging-states](lagging-states.md) | Skipping resolution where senders only lag |
| [bystanders](bystanders.md) | Leaving the members that a long fork only missed out of its resolution |
| [lapsed-state](lapsed-state.md) | Dropping old topics without changing any resolution |
| [compaction-at-scale](compaction-at-scale.md) | What a room of 2 million events showed: long resolutions, and history reads against live events |

## Federation and signing

| Entry | Subject |
|---|---|
| [ids-of-compacted-messages](ids-of-compacted-messages.md) | The IDs of compacted messages stay while there is space, and go first |
| [presence-in-large-rooms](presence-in-large-rooms.md) | Presence is asked for in large rooms, and never guessed |
| [a-shorter-ci](a-shorter-ci.md) | Where the tests' CPU went, and how full the machine may be |
| [waiting-without-space](waiting-without-space.md) | An event that finds the inbox full waits in memory, unacknowledged |
| [a-lasting-surplus](a-lasting-surplus.md) | Which surplus of the disks history pays for |
| [bridges](bridges.md) | A bridge's queue holds whole events, on one shard |
| [catching-up-in-steps](catching-up-in-steps.md) | A move from Synapse catches up in short steps, and keeps scans out of its fence |
| [twelve-machines-at-0.8.0](twelve-machines-at-0.8.0.md) | What each change to the main job gained on real machines |
| [exchange](exchange.md) | One native thread on each node carries all frames between busy nodes |
| [rounds-through-the-exchange](rounds-through-the-exchange.md) | A round is sent once, and native code counts the ledgers' answers |
| [placing-by-machine](placing-by-machine.md) | Spare shard workers, placement by idle time, and what waits while all machines are full |
| [fronts-with-roles](fronts-with-roles.md) | Each front has one job, and polls have their own ports |
| [reading-long-threads](reading-long-threads.md) | One remembered list for all pages of a thread |
| [changes-up-to-0.7.0](changes-up-to-0.7.0.md) | The full notes of each release up to 0.7.0 |
| [recovery-times](recovery-times.md) | The largest runs under faults, and each fault's time |
| [needless-work](needless-work.md) | What cuts, unread counts and collections did in vain |
| [deliver-first](deliver-first.md) | Events go at once, and are confirmed in bulk |
| [passing-faults-and-final-errors](passing-faults-and-final-errors.md) | When a full inbox gives an event an error |
| [roll-calls](roll-calls.md) | Asking a room's servers whether we have a member there |
| [sign-after-commit](sign-after-commit.md) | One signer with no clock, and why sends are held during a cutover |
| [keys-derived-from-the-first](keys-derived-from-the-first.md) | Rotating the signing key on machines that may be down |
| [handshakes-with-no-word](handshakes-with-no-word.md) | Cairn asks about what a room's server will not announce, and joins beside a decline that it outranks |
| [one-row-for-handshakes](one-row-for-handshakes.md) | Invites, joins, knocks and declines are repeated until settled, in place of timers |
| [outbound-cursors](outbound-cursors.md) | Sending to thousands of servers with one row for each event |
| [pushing-to-a-few-senders](pushing-to-a-few-senders.md) | Pushes in place of polls, a small HTTP client, and holds that follow load |
| [sending-from-every-node](sending-from-every-node.md) | Why the number of senders no longer follows load, and lanes that stay where they are |
| [letting-the-peer-pull](letting-the-peer-pull.md) | Replaying a backlog to a server that drops what comes too fast |
| [owed-until-shown](owed-until-shown.md) | What replaced that: an event is delivered when Synapse shows it, not when it answers 200 |
| [one-question-for-a-window](one-question-for-a-window.md) | Exact evidence for ten events in one request, under Synapse's rate limit |
| [key-updates-in-batches](key-updates-in-batches.md) | A hundred updates of keys in one transaction that any sender can repeat |
| [what-an-absent-server-is-owed](what-an-absent-server-is-owed.md) | Bans, redactions and room keys across an outage, and a log without bodies |
| [closing-gaps](closing-gaps.md) | An inbox and a walk back, for events whose parents are missing |
| [shown-before-the-verdict](shown-before-the-verdict.md) | Which waiting messages are shown, and how late events are soft-failed |
| [late-verdicts](late-verdicts.md) | Verdicts that pass through a cut, past a stale extremity, and over an upgrade |
| [state-on-a-peers-word](state-on-a-peers-word.md) | Correcting a state that a peer gave, and where no server can |
| [keys-of-dead-servers](keys-of-dead-servers.md) | Whose word is taken for a lost key, and what a room does without one |
| [states-from-shared-pages](states-from-shared-pages.md) | Serving a whole state and its auth chain to many askers at different events |
| [our-own-outages](our-own-outages.md) | Writing off a server only for its own faults, and holding sends for ours |
| [inbox-quotas](inbox-quotas.md) | What outsiders and shut-out senders can make the server keep |
| [gaps-side-by-side](gaps-side-by-side.md) | Fetching every missing parent at once, so that a busy room recovers |
| [needless-gaps](needless-gaps.md) | Parents that were passed over because we were slow or cut off, and soft failure in backfill |
| [moved-events](moved-events.md) | An event that moves after it was shown, and a parent that nobody has |
| [remote-receipts](remote-receipts.md) | Three ways to lose an acknowledged receipt, and saving them in the events' own commit |
| [what-a-200-promises](what-a-200-promises.md) | Keeping every acknowledged invite, receipt and to-device message, without letting a stranger fill the disk |
| [keys-beside-events](keys-beside-events.md) | One commit for a transaction whose room keys must come first |
| [large-transactions-in-pieces](large-transactions-in-pieces.md) | Checking the signature of a huge body in bounded memory |

## Clients and accounts

| Entry | Subject |
|---|---|
| [state-in-pages](state-in-pages.md) | A full sync is continued, and a token that cannot be checked is not believed |
| [first-invites](first-invites.md) | A new room's local invites are part of its first state |
| [tokens-from-a-lost-future](tokens-from-a-lost-future.md) | Noticing a sync token that a restore has rolled back |
| [sync-from-tails](sync-from-tails.md) | Rendering an event once, and answering `/sync` on the front |
| [room-chunks](room-chunks.md) | One piece for a room's news, holding replies by load, and tails that outlast a failover |
| [holding-with-a-reserve](holding-with-a-reserve.md) | Why savings were spent on more replies, and what holding sooner costs |
| [members-who-fall-behind](members-who-fall-behind.md) | Why the long fault runs failed: pages that got slower with a room's age. Rendering a gap once, and reading gaps ahead |
| [unread-without-writes](unread-without-writes.md) | Unread counts, push and presence with no write for each member |
| [pages-that-read-every-room](pages-that-read-every-room.md) | Requests whose cost grew with the account, and what mended them |
| [cold-first-sync](cold-first-sync.md) | What a first sync reads after a restart, and warming the busiest rooms |
| [long-lists](long-lists.md) | Member lists and first syncs that grew faster than their size |
| [tokens-name-their-user](tokens-name-their-user.md) | Token checks, logouts and registration with no shared state |
| [device-lists](device-lists.md) | Telling of a changed device, and why remote keys are not stored |
| [media-on-the-uploaders-shard](media-on-the-uploaders-shard.md) | Charging a quota in the commit that stores the file |
| [calls](calls.md) | Credentials for a TURN relay, and the address for group calls |
| [sign-on](sign-on.md) | Who owns an address or a subject, tickets that work once, and OAuth clients that are not stored |

## Moving

| Entry | Subject |
|---|---|
| [one-deadline-for-a-held-send](one-deadline-for-a-held-send.md) | Where a move's long waits came from |
| [imported-rows-and-limits](imported-rows-and-limits.md) | Imported rows, against Cairn's limits and assumptions |
| [comparing-an-import](comparing-an-import.md) | The copy from Synapse is compared subject by subject |
| [moving-by-mirroring-the-log](moving-by-mirroring-the-log.md) | Copying and verifying a running cluster with no code for any table |
| [backups-at-one-instant](backups-at-one-instant.md) | A consistent backup with no pause, and what a restored server must not repeat |
| [what-a-restore-cannot-know](what-a-restore-cannot-know.md) | Ending sessions, closing registration, and encrypting backups |
| [continuous-backup](continuous-backup.md) | An instant twice a second with no pause, and replies that wait for it |
| [cheap-moves](cheap-moves.md) | Why a move on busy cores never ended, and what it costs now |
| [moving-in](moving-in.md) | Taking a Synapse's word for its rooms, inside the budget and through crashes |
| [moving-in-live](moving-in-live.md) | Following a Synapse that serves, and a fence that no crash leaves standing |
| [cutover-holds-and-relays](cutover-holds-and-relays.md) | Open requests, the key, and an exhaustive search of the handover |
| [refusing-a-slow-cutover](refusing-a-slow-cutover.md) | No hold before the seal, and an end to every wait |

## Measuring and checking

| Entry | Subject |
|---|---|
| [where-the-time-goes](where-the-time-goes.md) | The main job on twelve machines: its phases, its cores and its tail, beside the limit |
| [testers-of-0.8.0](testers-of-0.8.0/) | What testers who wrote none of it found on running servers |
| [checks-of-0.8.0](checks-of-0.8.0.md) | The checks after the fixes, the scripts that no longer pass, and what the fixes cost |
| [second-reading-of-0.8.0](second-reading-of-0.8.0.md) | Which verdicts, changed tests and scripts stood up to a second reader |
| [fixes-left-to-try](fixes-left-to-try.md) | Six arguments that no fix is possible, and what each leaves to try |
| [parity-in-backups](parity-in-backups.md) | Why each file of a backup has parity, and what that cannot mend |
| [checks-restored](checks-restored.md) | Checks that had been loosened, and what they showed once restored |
| [every-write-at-every-call](every-write-at-every-call.md) | Testing each route that writes with a hang-up, a handover and a suspension |
| [checks-of-0.7.0](checks-of-0.7.0.md) | What the first fixes of 0.7.0 cost, and how they were checked |
| [runs-of-the-finds](runs-of-the-finds.md) | The scripts that showed 0.4.0's bugs, run on 0.5.0 |
| [cost-of-the-fixes](cost-of-the-fixes.md) | 0.4.0 beside 0.5.0, which only fixes bugs |
| [open-graph-bugs](open-graph-bugs.md) | What was tried for the room graph's known bugs, and why some stay |
| [headline-number](headline-number.md) | Why the headline counts readable events and not acknowledged ones |
| [load-generator](load-generator.md) | A load that checks every answer without becoming the bottleneck |
| [rougher-traffic](rougher-traffic.md) | Distances, crowds, bursts and several devices in the simulator, and a cluster after overload |
| [first-version](first-version.md) | The first whole version beside Synapse, before any work on speed |
| [known-bugs-of-0.4](known-bugs-of-0.4.md) | What became of each bug and loosened check that the papers of 0.4.0 admitted |
| [cuts-wait-for-gaps](cuts-wait-for-gaps.md) | Why a cut for space stops short of an open gap, and who pays for that |
| [aimed-faults](aimed-faults.md) | Faults that are timed against one request, and which of them the last release fails |
| [upkeep-at-full-size](upkeep-at-full-size.md) | Sweeps, surveys, filters, ages and `cairn verify`, whose costs grew with the data |
| [counting-the-disk](counting-the-disk.md) | The vault's use of disk is counted as files come and go, where it was walked |
| [checking-the-promises](checking-the-promises.md) | A checker written from outside, what it found, and where it was wrong |
| [promises-of-0.6.0](promises-of-0.6.0.md) | What the release promises, what checks each promise, and the last independent runs |
| [weakened-promises](weakened-promises.md) | Which promises that 0.6.0 had weakened are restored, open or given up, and why |
| [runs-of-the-benchmarks](runs-of-the-benchmarks.md) | Each benchmark up to 0.3.1, on one machine and on twelve |
| [runs-under-faults](runs-under-faults.md) | The long runs of that checker, and why some failed |
| [runs-of-the-scenarios](runs-of-the-scenarios.md) | Each run of the scenarios at full size |
| [runs-of-the-endpoints](runs-of-the-endpoints.md) | The CPU of every endpoint, on a server and on one ten times its size |
| [runs-of-the-move](runs-of-the-move.md) | Each timed move up to 0.3.1 |
| [tests-by-cost](tests-by-cost.md) | Planning the suite from each test's measured time and cores, and two flakes |
| [tests-replaced-since-0.5](tests-replaced-since-0.5.md) | Which test now makes each check of the deleted ones |

## Alternatives

Code that lost a comparison. The server imports none of it.

| Code | What it is | Told in |
|---|---|---|
| [direct_log/](alternatives/direct_log/) | The quorum log. It loses writes when a disk is old, as its `old_disk.py` shows. Last ran at 529f117 | [commit-log](commit-log.md) |
| [native-edge/](alternatives/native-edge/) | Ed25519 and TLS records in Rust, which last ran at ffb4f2f. OpenSSL called from C, and batches of requests, both for 81ac4a84 | [no-native-module](no-native-module.md), [native-edge](native-edge.md) |
| [granian_server.py](alternatives/granian_server.py) | HTTP through Granian, whose threads cost more than the requests. Last ran at 6a05902 | [cheaper-fronts](cheaper-fronts.md) |
| [member_homes.py](alternatives/member_homes.py) | A fixed home front for each member. Last ran at 2753660 | [home-fronts](home-fronts.md) |
| [packing_on_a_thread.py](alternatives/packing_on_a_thread.py) | Times packing on a thread against packing in a child process | [sealed-tables](sealed-tables.md) |
| [write_back.py](alternatives/write_back.py) | Busy shards' short-lived rows in memory, under the engine's interface. Last ran at e86bd45 | [hot-rows](hot-rows.md) |
