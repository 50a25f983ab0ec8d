# What a room of 2 million events showed

**Problem.** Compaction had been measured in one process, in rooms of up to 300,000 events. The scenarios in
`sim/scenarios/` took it to running servers and 2 million. The machine's load average was between 35 and 570, so
compare times only within a row.

## A long resolution held the room

The first late event builds a resolver for the whole conflict: 45 s of CPU for 179,000 events, in flat Python
with no hot spot. Every other send to the room waited.

| Option | Outcome |
|---|---|
| Resolve against a frozen base | Reasoned. Auth chain counts exist only for the current state |
| Guess beforehand that it will be long, and prepare outside the lock | Reasoned. The first conflicted power levels make a small update huge, and no distance shows that |
| **Let go of the lock once an update proves long, and judge the event again afterwards** | Built. A resolver is already held relative to the current state and follows its changes, so it only had to do so in mid-update too |

Two mistakes showed only at size. The first difference between two states paused without counting its steps, and held
the lock for 9.6 s. And while the large resolver was aside, the next event grew a smaller one into a second copy,
which took 27 s. With both mended, the longest wait in the room was 2 s, against a calm 0.7 s.

It did not make the work smaller, and the drain still missed 60 s. [Bystanders](bystanders.md) did.

## Reads in key order

A state was listed by key and its events read in that order. Events are packed 256 to a block in order of arrival,
so nearly every member cost an unpacking. Nothing under the size of the block cache had shown it. Listing first, and
reading by number, unpacks each block once.

## History reads against live events

| Version | Load | Ingest p99, calm / during | Longest read |
|---|---|---|---|
| Every read has a 4 ms slice on each turn, and unpacks on the loop. 24 servers, 6,000 events | 50 | 22 / 186 ms | 0.2 s |
| All reads share one short slice, and one child unpacks. 800 servers, 2 million events | 300 | 625 ms / 183 s | Timed out |
| The same | 40 | 95 / 251 ms | 33 s |
| Three children unpack, three reads a front, and `/event` queues with the rest | 50 | 64 / 517 ms | 36 s |

We expected the last to halve the wait, as the one child looked busy in a profile. It did not, and was taken out.

The rest ran alone on an 8-core machine, where the calm p99 is so low that twice it is the harder limit.

| Version | Ingest p99, calm / during | Longest read |
|---|---|---|
| One child, two reads a front (7d73334) | 35 / 130 ms | 17 s |
| The lane runs only when the loop is quiet, and decodes column blocks too. Two children, four reads a front, and `/event` queues | 29 / 72 ms | 11 s |
| Also, TLS handshakes get a fifth of a front's time. Two runs | 24 / 42 and 26 / 39 ms | 14 and 13 s |
| Later, with the askers at low priority (10d415e). Three runs | 40 / 53, 30 / 39 and 34 / 58 ms | **20.5**, 14 and 19 s |
| A front with a longer queue has more reads under way (2ff0a84). Three runs | 36 / 39, 26 / 30 and 31 / 36 ms | 18, 11 and 15 s |

The machine's speed wandered by half from run to run, so the last step's gain is not proven.

We set out to move unpacking and the walk off the room's owner, to the fronts. That was not built, because two measurements
spoke against it. A block of 256 events unpacks in 2.2 ms, and the owner's profile was flat: the walk was 14% of its time.
And once the lane gave way, the slow events were nearly all in the first second. A timer that noted the stack of any long
turn showed the fronts in `do_handshake` for 100 to 320 ms, as 800 servers connected. A percentile for the whole run had
hidden that, so the scenario now lists its worst seconds.

One loop still bounds a room's reads, at about 100 a second. With 3,000 servers asking, ingest held and reads timed out.
That is where serving sealed history from the fronts or the standby would pay.

The first whole run with 3,000 processes missed, at a p99 of 394 ms. Its worst seconds were the last four, in which the scenario was
killing those processes. Timing now ends at the last answer, and the askers run only on idle CPU.

A walk through history also tries the three events before a child as its parent, since the anchor of each parent
would be in a block of its own. That was not measured alone.

## `cairn compact` against live events

One node on three cores, with 500 rooms and 250 events/s of `everyday`. Six clients sent meanwhile, and these are their
90th percentiles in two rounds. In calm they were 25 to 56 ms.

| Version | While cutting | While giving space back | Both took |
|---|---|---|---|
| 16 cuts at once, then every shard at once | 194, 91 ms | 148, 361 ms | 8 to 9 s |
| Both in the back lane, and one shard at a time | 45, 64 ms | 65, 51 ms | 17 to 20 s |
| Also one cut at a time for each worker, and no sealing of tables under 32 KiB | 38, 44 ms | 80, 79 ms | 11 to 13 s |

We had blamed the cuts. The worse part came after them, when 48 shards each sealed a dozen tables and wrote a snapshot.

## A burst outran the governor

With a 30 MB budget, 5 of 64 samples were over it, by up to 10%. The governor reacts to measured disks, and an
unpaced sender can bring a large part of such a budget within its delay. Refusing earlier was only reasoned about: after
each refusal the next burst starts with no growth to foresee it by. So small budgets now pace their writes. Three runs then peaked at 78, 85 and 89%.

## Reports that we judged

| Report | Verdict |
|---|---|
| An event that moves into a gap is paged twice | A fault. Leaving it in place would put it after its descendant. Skipping every moved event would lose those that the reader had not reached. So the token carries what its walk has covered. Between `/sync` and `/messages` the server cannot know what a client holds, and a repeat is safer than a loss |
| Redaction changes resolution | A fault: Synapse resolves with originals. They are now kept five days, for resolution alone |
| An outlier that fails its state check is hidden, and not rejected | Not a fault. Synapse's `_update_outliers_txn` takes such an event out of the batch before rejections are stored |
| A join leaves out events whose keys cannot be fetched | As in Synapse. Old rooms are full of dead servers, so waiting would bar the join, and the resident's word for a key would let it forge. It is now logged |
| A join's scratch file is outside the budget | A fault. It is now measured and capped |
| Redacted bytes leave the disk | Searching the files found them in the embedded log's write-ahead file, which a quiet server never overwrote |
| Other state never expires | A fault, mended later: see [lapsed state](lapsed-state.md) |
