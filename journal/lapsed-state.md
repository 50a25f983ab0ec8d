# Letting old topics go

This was [taken back](bugs/old-topic-returns-empty.md): an old topic that won again had no content.

**Problem.** Topics, names and custom state were to be kept only while current or inside the anchor horizon, and were kept
for ever. Dropping one is not safe as it stands: a state event keeps its anchor for good, so it can be the parent of any later
event, and that event's state holds the topic of the day. If the branch bans whoever set the newer topic, the old one wins.

All options but the last were only reasoned about.

| Option | Outcome |
|---|---|
| Delete the event | A later resolution lacks it, and must fail, so one event from a peer could stop a room. Old checkpoints could no longer be verified, as their digests cover its ID |
| Delete it, and fetch it when it is needed | Resolution would wait on a peer that may have dropped it too |
| Keep its ID, sender and timestamp | Enough to resolve. But if it wins, a joining server needs a signed event |
| **Keep its redacted form** | Built. Authorisation reads no content of such an event, so every resolution is unchanged, inside the horizon or not |

The price is that each such event still adds to the floor, by about what a membership event does. What goes is the content,
which may be 64 KB.

Server ACLs and encryption stay whole, as a redacted ACL that won again would shut out every server.

**Which events.** "Superseded before the horizon" is not enough, because a late event that arrived yesterday is inside the
horizon and has the state of long ago. So the records inside the horizon are read for the oldest trunk version and the oldest
side line that they name, and whatever any later change mentions is spared. One very late event therefore holds back all that
was superseded since its fork, until the horizon passes it too.
