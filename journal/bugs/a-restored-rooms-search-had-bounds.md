# A restored room's search for later servers gave up

**Found by** a [second reader](../fixes-left-to-try.md), a model, of [the first fix](a-restored-room-ignored-a-later-server.md). The last two rows were found by a developer, a model.

| How it showed, and its cause | Fix |
|---|---|
| A known server that was down for a week was never asked again | It is tried daily for good. A stranger is forgotten after a week, and asked afresh when it calls |
| Only the 500 last active rooms were asked about | The rest follow, 500 every six hours |
| Only 256 strangers a shard were asked, for 30 days | 256 a day, with no end. The last 4,096 are remembered, and a front reports a caller again each hour |
| Only a transaction counted as a call | Any signed request does |
| The status said nothing | It counts the rooms with no witness, for a week. It stays healthy, as a room that no other server ever joined is one of them |
| A continuous backup could lack a join that had been answered | `send_join` waits for it, for at most 15 s |
| A server that joined after the restore ended the search, though it knew only what we had told it | Only one with a join from before the restore does |

Deleting a known server's row on giving up lost: it would be found only if it called.

**Cost.** A request for each server and unwitnessed room, spread over days, and one a day to each dead server. Each remote join waits for an instant of the backup, which is at least 50 ms.

**What stays** is a silent server that joined after an ordinary backup. That command has ended by then, so nothing can record the name, and the first fix's proof holds.

**Tests.** `tests/backup/test_asking_later_servers.py`, and two with a Synapse in `tests/backup/test_servers_that_joined_since_the_backup.py`.
