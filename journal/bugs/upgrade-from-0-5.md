# What the upgrade from 0.5.0 misjudged

The entry `upgrade-from-0-5-misjudges` had four clauses.

## Older mentions counted as plain messages: fixed

0.5.0 kept a member's last 20 mentions. One real directory had 30 mentions and then 1,500 messages, in a room of personal mentions and in one of `@room`.

| Opened by | Highlights in each room | Notifications |
|---|---|---|
| 0.5.0 | 20 | 1,530 |
| Then 0.7.0 | 20 | 1,530 |
| Then this release | 30 | 1,530 |

A first try with 150 later messages showed nothing, as the newest events are always judged one by one.
Migration 246 reads, in the background, what lies between a member's receipt and their 20 kept mentions. For `@room` it reads from the cut. Nothing marks a shard as having been of format 5, so it runs on all.

## matrix-js-sdk hid messages on a device that was far behind: fixed

A device gets a long gap in order only if it [spoke in it](a-cutover-hid-messages-from-matrix-js-sdk.md#over-1000-events-behind), and 0.5.0 did not record devices.
It did record where each member last spoke. Migration 247 notes that as the place of any device. It was tested on the rows, and not with the SDK.
It cannot help where an earlier release made the upgrade and the member has since spoken in that room: nothing then says where they had spoken before.

## A sound message is withdrawn until its lost auth event comes: no server can do better

The server holds a message that cites an auth event by its hash, and does not hold that event. If it is the sender's join, the message is sound. If it is their leave, the specification demands a rejection.
The two cases differ only in what the hash stands for. So a server that shows the first shows the second, which every other server rejects. Cairn withdraws both, and shows the sound one when its auth event comes.
`tests/federation/test_upgrade_waits_for_lost_auth_events.py` has both cases.

## A late message was shown though a checkpoint covered it: fixed

A late message is the parent of a refused event behind the cut. The checkpoint covers it only if some compacted message cited that refused event. 0.5.0 freed those messages with their parents' IDs, and kept only hashes of them.
The first verdict was that no server can tell, and a second reader, a model, refuted it: other servers still have those messages.

The migration now leaves such a message hidden, and a task walks their history back from the checkpoint's extremities, as for [doubted messages](cut-hid-an-overtaken-message.md). One that the walk meets stays hidden, and the others are shown.
A parent of a stranded message needs no question, and is shown at once. The cost is one walk for each such room, down to its oldest such message.

**If no server gives that history,** two rooms, one with the citation and one without, look the same. Hiding the message loses it in the second, and no wait is long enough, as the servers may be gone.
So it is shown after eight tries, which take some minutes. It then has a [stand-in place](child-before-parent.md#an-ancestor-of-a-compacted-event), so each reader gets what a server that never compacted would give.

**The task is made at level 7,** since waiting for level 8 would let a cut take the message unseen. Only a directory of 0.5.0 with such a message has one. 0.7.0 would log it and leave it for a later release.

**Test.** `tests/federation/test_upgrade_asks_what_is_covered.py`, which stands in for 0.5.0 by hiding the message as it did. No directory of a real 0.5.0 has this case.
