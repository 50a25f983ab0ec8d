# A full sync is continued, and a token that cannot be checked is not believed

## The problem

A sync's reply is built in memory, so it had bounds, and each bound dropped what lay beyond it without telling the client.

| Bound | What a device missed for good |
|---|---|
| 5,000 changes of members in a lazy gap | Joins. Past 250,000, bans too |
| 5,000 members for a token with no place | Every earlier ban and join |
| 50,000 members for a client that is not lazy | All the others |
| 112 MiB of state | The largest events |
| 64 unreadable rooms | The state of the others |
| 100,000 redactions in a room that was left | The rest |

A seventh bound was on trust: a token older than the [tags](bugs/an-old-token-hid-a-rollback.md) that a shard keeps was believed. Each had been patched once, and each patch had moved the bound.

## What was built

**A cursor in the token** (`rooms/sync/unlisted.py`) walks the trunk's changes, 5,000 to a reply. A key is sent at the change that gave it the value which it has at the end of that reply. So a page never undoes a later change, and nothing is stored for the device.
The first reply is what it was, so one who is far behind still gets bans and the newest messages first.

**A token keeps where it had been** (`services/sync/arrears.py`) when it is reset or passes an unreadable room. Synapse's token is mapped through the places of imported events. The walk starts there.

**Tags are kept as long as the budget allows,** and an older token is not believed. Twelve of a tag's 32 bits are now a salt, drawn once for 4,096 positions and kept for good. If it matches, the token counts up to the start of its block.

## Options that lost

| Option | Why |
|---|---|
| After a restore, start a huge room's cursor at the backup. Built first | It spared each device all members, and kept a lost future's changes of them. See below |
| Walk the keys, and not the changes | A gap of 6,000 changes would cost a pass over 2 million members |
| Send the difference from the shared version | That version is only a lower bound. A key that went from A to B and back is in no difference, and the device may hold B |
| When a token's lists overflow, walk every later room from zero. The trial did | About 500 MB for a room of 2 million members, and an unreadable room's redactions and device lists were still missed. Such rooms are now sent whole from their former place, which repeats the newest events of their neighbours in a `limited` timeline |
| Add the salt to the tag's 32 bits | Four more bytes for each shard in every token, on the busiest path |
| Use the salt for a tag that is known to be lost | One in 4,096 would match by chance, and be believed in part. So a rollback that `cairn restore` did not make gives a lazy device all members |
| Clear a tombstone or encryption that the lost future may have had | Clients take an empty one for a real one |
| Wait for level 8 with the cursors | 0.7.0 skips the new fields, and then does what it always did. Only the lower bound on bytes and the salts wait |

## What it costs

- A lost token whose tag lies in the block of the rollback passes once in 2^20 tries, where it was 2^32. One that is also too old to check is believed up to its block once in 4,096, where it was always.
- A device that sleeps past the tags gets its rooms whole and `limited`, though nothing was rolled back.
- A client that is not lazy reads every member of a huge room, as it asked to.
- A token is five characters longer. A shard's answer for one small room took 121, 115 and 145 µs of CPU against 122, 116 and 124 in 0.7.0, and for a first sync 300, 223 and 219 against 210, 206 and 227. Those are alternate runs on a busy machine.

## A lost future costs all members

At first a lazy device kept a change of membership that only the lost future had, in an unencrypted room of over 50,000, and in any room that it had left since. Only all members undo that, so it now gets them.
At 100,000 members that was 26 MB in 21 replies and 6 s, while sends to another room of that shard took 25 ms at the 99th percentile (`tests/endpoints/large_restore.py`, one run). A token that the backup has gets none.
A token that is too old to check pays the same with no restore, for every room that its user is in or has left. If that hurts, keep tags for longer: two bytes a write.

Nothing cheaper is right. The restored server has only the backup and the token. A lost future can change any k of n members, so a token that names a much smaller set to send again must grow with k, and k grows until the next backup. A mark for tokens that saw any such change would spare no active device, as members of such a room change all the time. Reasoned.

A key that only the lost future had cannot be named: see [that bug](bugs/a-client-kept-lost-state.md).

## Tests

`tests/client/test_state_comes_in_pages.py` lowers every bound, and takes six kinds of device through random churn, unreadable rooms, cuts and a restart. `tests/rooms/test_lost_token_in_a_large_room.py` checks where each kind of token starts.

**Found on the way.** An unreadable room was tried again only at its next event, or in a new session. Now each sync with `timeout=0` tries it, and long-polls do every ten seconds at most.

**At the real bounds,** on one node of a busy machine, one run each: a gap of 11,000 bans took four replies of up to 0.2 s. After a real restore, that room's members took three replies of up to 0.7 s. 120 MB of state took 3.7 s in all.
