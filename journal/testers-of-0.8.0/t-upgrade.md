# The upgrade from 0.7.0, and the move from Synapse

The tester was a model. Every run shared four cores with other work, at a load of 100 to 240 on 32 cores, so times are upper bounds.

## Found and fixed

| Fault | Cause | Since |
|---|---|---|
| At level 7, a gap with an unanswered question made a call and a row that 0.7.0 lacks | Only the other question waited for the level | 0.8.0 |
| A token that had passed through a front of 0.7.0 got a second first sync | That front keeps the mark which says that no rooms have been sent | 0.8.0 |
| A retention policy that was lifted between `start` and the cutover took 15 of 15 messages | Each `start` emptied what had expired | 0.8.0 |
| A live move through PgBouncer pooling by session was refused. It had worked on 0.7.0 | Every pooler was refused | 0.8.0 |
| A decline or knock that crossed another member's first join never reached our copy of a quiet room | Only a leave that ended a stray was handed to that join | Earlier |
| A decline was dropped if an earlier decline or knock was still unsettled | The older event's outcome cleared it | Earlier |

## Runs

Each cluster run has three nodes, a Synapse, a Cairn of 0.7.0 and scripted servers. It upgrades, goes back, upgrades and finalizes under the recorded load, with cuts throughout.

| Run | Result |
|---|---|
| Seed 1, 30,867 requests | Four replies were flagged. Each was the new notice of `/context`, which the checker took for a redacted text |
| Seed 2, 19,801 requests, with 52 gaps, an absent peer, 46 roaming syncs of 5 MB, 28 rounds of 1,400 receipts, first invites, wide to-device messages and a continuous backup | Six such notices, and nothing else. The backup restored. Six writes got its 503 during one drain, whose cause was not traced |
| Seed 3, the same on SQLite with 29 more faults, 15,071 requests. The notice's signed answer is judged as the 404's was | Nothing flagged, and no traceback in either release |
| 2,781 questions to data of 0.7.0 (RocksDB) and of 0.6.0 (SQLite), after each stage and after restoring both kinds of backup | Only that notice and the marks of a restore differed |
| A room of 300,000 messages of 0.7.0, beside 1,000 small rooms | Migration 246 took 35 s, and each other under 0.3 s. The longest send meanwhile took 0.04 s. Unread counts were unchanged |
| About half of the changed tests of rooms, federation and membership, on a copy held at level 7 that reports new tables, errands and calls | Only tests that set level 8 or make such a call themselves. With the first fix undone it reported that fault |
| Handshakes alone, seed 4, twice | The first showed the crossing above. The second showed two [declines that were dropped](../bugs/a-second-decline-was-dropped.md) |
| A real retention purge, then scrollback from a Synapse, a cut and a restart | Nothing came back. Where only `allowed_lifetime_max` had purged, Synapse itself fetched and showed the messages again |
| A move under 0.7.0 with 601 devices, 16 MB of backed-up keys on 1 GB, and odd rows, then the upgrade | Contacts heard of the mended keys. Every write worked once finalized |

Not run: signatures past their quota, imported aliases, uploads and receipts past their limits, and a real front of 0.7.0 with over 8 MiB of waiting messages.
