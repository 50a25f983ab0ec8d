# A restored room ignored a server that joined after the backup

**Found by** a tester, a model, from a limit that [an earlier fix](restore-ignored-an-invited-server.md) had recorded.

**How it showed.** A room was backed up with only our members, and another server's user then joined. After a restore the lost messages stayed away, and new ones got a 200 and were not sent there.

**Cause.** That the backup named no other server in the room was taken to mean that there was none.

**Fix.** Each restored room that federates is *unwitnessed* until a peer names its tips (`rooms/write/unwitnessed.py`). Every server that any room of the backup has known is asked about those rooms, and so is any that sends a transaction in the next 30 days (`services/history/later_servers.py`).
The question is `/event` for the ID of a member's join, which whoever joined later holds. Only a server whose answer has the room's ID is then asked for its tips. The fork with what was sent meanwhile is merged at once, which makes that server fetch it.

| Option that lost, all reasoned | Why |
|---|---|
| `make_join` at every known server | It names the room and a member. An unlisted room that anyone may join is protected only by its ID |
| Ask for the create event | In version 12 its ID is the room's |
| Hold sends until all have answered | Some known server is always dead, so every private room would wait after every restore |
| Ask about every room | 10,000 rooms and 2,000 servers make 20 million requests. Each server is asked about the 500 last active |

**A wrong guess.** I expected the ordinary merge of forks to deliver the early messages. It waits a minute, and the test failed.

**Cost.** Up to 500 small requests to each known server after a restore, one at a time.

**What stays** is `restored-room-ignores-new-server`: a server that the backup does not know and that stays silent. The bounds on rooms, strangers and days were [removed later](a-restored-rooms-search-had-bounds.md).

That cannot be fixed. Take two pasts with the same backup. In one, a server that the backup does not name joins the room, and then says nothing more. In the other, nobody joins. The restored server has the same data and hears the same in both, and Matrix has no list of all servers to ask.
So it acts alike in both: it either takes a send that misses that server, or takes none in any room for ever.

**Test.** `tests/backup/test_servers_that_joined_since_the_backup.py`, which failed without the fix.

`tests/backup/test_a_server_that_no_backup_names.py` shows what stays: a restored Synapse does not send there either, and Cairn does once that server speaks.
