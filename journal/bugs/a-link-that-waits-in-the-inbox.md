# A link that waits in the inbox orders nothing

**How it showed.** Seed 605 at eed73ba0, on three nodes with `--everyday 300 --press` on four full cores, failed `timelines` 1,736 times. Every example that names a room names the same one.

**What the record shows.** That room's remote events were being judged about 170 s after they were made, and one peer's transactions were acknowledged up to 100 s late.
A message had waited 60 s for its parent, a member event, and was shown behind a marked gap. That is as designed, though the peers were healthy and the delay was the cluster's own.
About 370 generations of its ancestors were still unjudged. As they were judged, they went to the end of the timeline, after that message, and they moved ahead of it a minute later.

| Complaint | Cause |
|---|---|
| Shown after a descendant, and `/context` not causal | This bug, or the [limit](../../docs/limits.md#4-causal-timelines) for a link that is missing. One event of the chain was never pushed, and the record does not say when it was fetched |
| Shown twice: 75 events, to one reader of sliding sync | That reader pages back to its newest event, which had moved ahead of others that it held. No reader of `/sync` got an event twice |
| An unmarked gap, for the same reader | Its pages did mark the gap. The judge takes only a mark on the last page, which that reader drops |
| Requests waited 327 s | The load is open, and was more than the cores could serve after `kill-all`. Its waits count from when each event was due |

**The bug.** The room places a judged event by its own children in the timeline. Only a stranded message is also placed by the descendants to which the inbox's events lead.
A state event is never stranded, so while one waits, the ancestors behind it are not known to precede the messages after it. `tests/known_bugs/federation/test_link_that_waits_in_the_inbox.py` shows that with three events, in 0.5.0 too.
Once the link is judged, the order is right.

**Why it is open.** These were reasoned, and none was built.

| Option | Against |
|---|---|
| Walk each judged event's heirs in the inbox | Quadratic in a backlog, in any room with an open gap |
| Show no message behind a waiting state event | A quarter of a public room's events are memberships, so little would be shown. It also misses gaps that are crossed on a peer's word |
| Keep, for each waiting or missing event, its earliest descendant in the timeline, and pass that up each new link | This is the fix. `ingest.receive` would place by it, as `stranded.show` does, and a link that enters the inbox would pull its judged ancestors ahead. It must be rebuilt after a failover, and must put no extremity behind a cut |
