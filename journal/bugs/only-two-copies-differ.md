# The only two copies of the log can differ, with nobody to decide

Found by the developer who fixed [a-flipped-bit-in-one-etcd.md](a-flipped-bit-in-one-etcd.md), a model. **It is open.**

**How it shows.** Of three nodes, one has no copy of the log, and a bit flips in another's while it is stopped. The two that are left differ, and the third is not let in. `cairn status` says so, and nothing is lost.

**Why nothing picks one.** Two of three disks are bad. etcd's database has no checksums, and its write-ahead files keep only recent entries, so neither copy can prove itself.
Letting the third join would give the leader's copy a majority, right or wrong, and the other would then be erased.

| Option | Why not |
|---|---|
| Keep each audit's rows on disk, as they are kept in memory | It decides only for rows that were old at the last audit. Those that change most, such as manifests, would remain |
| Checksums in values | They find no hidden row, and change every guard |

**Test.** `tests/known_bugs/storage/test_only_two_copies_differ.py`.
