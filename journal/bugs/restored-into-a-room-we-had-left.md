# A restore puts members back into a room that they had all left

**Found by** a developer, a model, while making [restored rooms ask again](a-restored-room-asked-only-once.md). It is [inherent](../what-a-restore-cannot-know.md), and the members are now told.

**How it shows.** The room stays in `/joined_rooms`, and what members send there reaches nobody.

**Cause.** A peer shows a server with no member nothing, not even its own leave.

**Tried, and undone.** If no peer gave a tip, each was asked for `make_leave` for each of our members. If all refused, no ACL was the reason, and one could have kicked them anyway, the members left again. Two cases in which that lost a room for good were found by an independent tester of fixes, a model:

| Find | Why the refusals misled |
|---|---|
| `restore_drops_later_member` | Only the backup's members were asked about. Another of ours had joined since, and a room with no member takes no events |
| `restore_believes_departed_synapse` | A Synapse that has left still passes the test for an ACL, and answers `make_leave` from its last state |

Each might be patched, but a refusal never proves a leave, and a stale room does less harm than a lost one.

**Tests.** `tests/backup/test_rooms_left_since_the_backup.py` has both cases, which fail with that attempt.
