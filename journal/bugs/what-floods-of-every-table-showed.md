# What the floods of every table showed

**Found by** a developer, a model, while giving a flood to each of the 90 tables that had none. Most were charged to their room already, by their keys.

| Rows | How it showed | Fix |
|---|---|---|
| Local echoes | Each keeps its transaction ID for ten minutes, and nothing counted it. An ID could have 128 kB, so one member within the rate limits could hold 380 MB | An ID of over 512 bytes gets a 400 |
| Debts to absent servers | They last while a server is away, a room can gain any number of servers, and nobody paid | They count towards freezing their room. They still cost no history |
| Places, parents and hashes of events at gaps | These sealed rows last until the anchor horizon, and all rooms paid | They are measured with their room's floor |
| Cross-signing keys | Nothing let them in | They are in the members' pool |

**Option that lost.** Counting all working rows as lasting data would cut history during an outage of other servers.

**What the floods do not show.** They run on one shard in process. About twenty call the function that stores the rows, as the whole scene would need other servers. They check who is charged, or that the rows go or stop growing. That a charged room is then frozen before others pay is tested apart, in `test_floods.py` and `test_sharing.py`.

**Tests.** `tests/budget/test_floods_of_rows.py` and `test_floods_that_pass.py`, on both engines. The first three rows' were seen to fail without their fixes.
