# Parked effects held up other users' writes

**How it showed.** Once a bug had parked 256 KiB of effects on a shard, the next could not be parked. Effects go in order, so every write with an effect on that shard waited for good.

**Fix.** An effect is always parked, as its cause is already committed. The rows count as measured disk, so a full budget refuses new writes in the usual way.

**Test.** `test_however_much_is_parked_other_users_writes_are_answered`.

## The cases that had only been read

| Case | Tried | Outcome |
|---|---|---|
| An event that breaks a write closes its shard each time | `tests/rooms/test_room_half_done_writes.py` | No. It is refused after its second failure in a process |
| A removal is left unfinished | The real governor over scripted shards: 4 and 5 nodes, eight budgets from 1.2 to 20 GB, history at 99% of its room | **Shown, and open.** Sends stop up to 1.6 GB with idle shares, and up to 4 GB with full ones. The leaving node's log keeps 300 MB that no cut makes room for |
| An engine takes more disk than is reckoned | The same, with the reading scaled | **Shown, and open.** Sends stop between 1.5 and 2 times the reckoning with idle shares, and from 1.1 or 1.25 times with full ones. No real engine was seen to take that much |

Both are in `tests/known_bugs/limits/test_full_disk_with_no_cut_due.py`.
