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

## A late message is shown though a checkpoint covers it: the directory cannot tell

A late message is the parent of a refused event behind the cut. The checkpoint covers it only if some compacted message cited that refused event. 0.5.0 freed those messages with their parents' IDs, and kept only hashes of them.
So two rooms, one with such a citation and one without, leave directories that differ only in what those hashes stand for. Hiding the message loses it in the second room, where nothing stands for it.
Cairn shows it in both. It is a valid message that no member here had seen, and it goes ahead of all that the cut left.

The proof is about our own disk. Another server that still had the compacted messages could settle it, at the cost of fetching all of them again. Cairn does not ask.
