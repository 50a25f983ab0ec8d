# Running on etcd 3.4, 3.5 and 3.6

**Problem.** Two flags that 3.5 dropped kept every cluster from starting on Debian 13. Worse, a restarting node gave up its seat and erased
its log before it learned that. Flags were the easy part. The question was what to do about faults in the releases that distributions ship.

| Fault, from etcd's changelog | Fixed in | Options | Chosen |
|---|---|---|---|
| A paused leader can answer a read from its past | 3.4.42, 3.5.28, 3.6.9 | Kill the slow leader rather than pause it, which costs a vote while its link is slow and does nothing for other pauses. Send reads through Raft, at an fsync each | A client refuses a reply whose revision is below one that it has seen. Clients already leave a member that is silent or in an old term |
| A snapshot that arrives during a defragmentation corrupts the member | 3.4.38, 3.5.23, 3.6.5 | Never defragment, and rejoin instead | Defragment only when up to date. If the log has moved on by 5,000 entries meanwhile, the least for a snapshot, rejoin |
| Messages for an old member ID are accepted | 3.4.32, 3.5.14 | New ports at every restart | Nothing. The old seat's removal commits before the new member starts, so only a lagging peer could send one |
| Lost writes in a crash; a crash when rebuilding with a learner; a failed replay of a promotion | 3.5.6, 3.4.14, 3.6.4 | | Earlier releases are refused |
| Promotions are not stored where 3.6 looks | 3.5.20, and more by 3.5.26 | | Cairn promotes at every restart, so 3.6 is refused on data that an earlier 3.5 last ran on |

None of these was reproduced. The first two guards are tested against stand-ins. The revision guard gives each process reads that never go back, which is what
"commit, then read" in a takeover needs. It does not make a read see another process's commit if etcd fails to.

Requiring the fixed releases would have been simplest. It was rejected because neither Debian 12 (3.4.23) nor Debian 13 (3.5.16) has one.

## What was run

Debian's 3.4.23, and 3.5.16, 3.5.37 and 3.6.18 built from their Go modules.

| Test | Result |
|---|---|
| Three nodes taken through all four in turn, a node at a time, and again with a full stop at each step (`CAIRN_TEST_ETCDS`) | No write lost |
| The 31 tests of old disks, reseeding, log upkeep, a slow leader, membership and the log, on 3.5.16 with Python 3.13, and on 3.6.18 with Python 3.14 | All passed |

Once records had moved to ledgers, both upgrades were run again, with Python 3.12. So were 56 tests of old disks, log upkeep, a slow leader, membership, commands, stored
formats, a move and a restore beside Synapse, on 3.5.16 with Python 3.13, and on 3.6.18 with a Python 3.14 that lacks `os.memfd_create`. All passed.

We expected the reader of etcd's write-ahead files, and the alarm that bars writes during a reseeding, to break on 3.6. Neither did.
3.7 is refused only because it was not tested.
