# Compacted IDs, mute servers and doubted messages

A tester, a model, ran these on a busy machine, once each unless a count is given. Messages had random text, and the peers were scripted.

## Found and fixed

| What | How it showed |
|---|---|
| [Compacted IDs barred a move and a restore](../ids-of-compacted-messages.md#what-it-costs) | With 50 MB of them, padded, and under 1 MB of all else, both were refused at a budget of 40 MB. The restore said that messages would be dropped. The new test passed ten runs of ten |
| [Mute servers froze a room](../bugs/a-cut-dropped-what-a-mute-synapse-lacked.md) | Twelve of them, SQLite, 20 MB: frozen after 7,488 short messages and a crash. With the fix 18,000 reached each, with nothing frozen, and the disk's samples stayed under 15.4 MB. The floor's warning still counts those rows |
| A test had been eased | The frozen room's test had gone from 300 redactions to 1,200. That only enlarged a guessed baseline, which hid what was left: 4,098 bytes at 300, 1,217 at 1,200 and 60 at 3,600. The measured floor was the same with and without packing. It has 300 again, and a twin with no redactions |

## Held

- **Three nodes, 1.2 GB, uploads full, the room's owner killed,** beside 0.7.0. 8,192 tiny messages were cut, and then 1,720 of 40 kB were sent. Both had 40 MB of room. Before the kill this release kept 760 to 837 of the large ones, and 0.7.0 kept 760 to 812. After it they kept 800 to 840, and 480 to 823. The disks peaked at 644 and 661 MB. The IDs, 0.43 MB, were dropped as history filled up. A bulk redaction took all 96 compacted messages before that, and named the room after it.
  In an earlier run, where the IDs were never sealed, 0.7.0 had 1,000 before the kill against 796. It was then a quarter over its room, and fell to 601.
- **Mute servers beside an absent one.** Five on three nodes with a cut and a failover, and twelve on one node with RocksDB and a crash: each got all 6,000 messages, where 0.7.0 had sent each of the twelve 10. With SQLite, seven of twelve had only about 3,800 of 6,000 some 15 s after the last was sent. That run did not wait for the rest.
- **A bridge** cited a mute server's extremity after its copies had gone, with and without a ban and a new join rule in between.
- **Doubted messages.** 40 new ones and 10 expired ones came while their server gave no history. After a failover the 40 were shown once each, and none of the ten.
- **Level 7, with one node of the real 0.7.0.** Three mute servers each got all 1,200 messages through a cut and a failover. A bulk redaction named the room, and after `upgrade finalize` it took all 40 messages of a later cut.
- Three older reproductions about budgets and moves still behave.

## Not tried

A real Synapse, a move or restore of IDs on several nodes or shards, and enough IDs to fill a budget without padding.
