# Gaps that were our own doing

**Problem.** In a long fault run one event reached three members without its parent, and the scripted servers were asked for `/state_ids`
652 times. The run's record is lost, so that event cannot be traced. But its servers had every recent parent, so any gap there was needless.
Reading the code gave six ways to one. The first three were run on real servers, once each, at 2013b56 and after the change.

| The room took a peer's word for the state because | Before | After | The change |
|---|---|---|---|
| The inbox had asked for a loan of space, and the lending shard was failing over. Three nodes, each paused in turn for 15 s while 8 rooms fetched 420 kB each | 3 of 24 gaps crossed | 0, and no `/state_ids` | A late loan is not a full inbox. The walk waits |
| The origin's minute ran while no server could be reached. It came back 12 s after another | Crossed | Closed | The minute counts only time in which some server answered |
| A server that had the parent took 2.2 s over it, was dropped at 2 s, and was then given all the time it needed for the state | Crossed | Closed | A server is asked for the state only once it has denied the parent |
| One server denied a parent, and the room went past it on the word of another that had not answered yet | Tested without a network | | The same rule |
| A key was fetched, but storing it waited for a failover | Read only | | It counts before it is stored |
| The inbox was full, though the parents could be judged at once | Tested without a network | | They bypass the inbox |

The first, and [a full inbox](#a-full-inbox), fit the long run best. Its fronts also refused to-device messages for want of a loan, after the losses of the majority. That is a fit, not a proof.
Most of the 652 requests can have led to nothing, as scripted servers keep too little history to answer them.

A 401 no longer counts as a denial, since it is what a peer says when it could not fetch *our* key. A fault of our own no longer doubles a hole's rest.

**What stays.** A parent whose key takes over 2.5 s is still passed, as a healthy server's events may wait only 10 s, and a slow key cannot be told from a dead one.
So is one that its child's server denies, if that server gives the state before the others answer.

## A full inbox

A later run on twelve machines filled the inbox of its busiest rooms for good. Events that had been set aside behind their room keys were refused by the inbox, which
was full of their descendants. They are now always let in. That had two siblings:

- A 429 for one room ended the whole transaction, so the events of its other rooms stayed out, even those that the inbox was waiting for. They are now taken first.
  Each server sends in order, so the oldest missing event is always at the head of some queue, and needs no space.
- A walk that found the inbox full crossed the gap at once. After an outage it is full only until the senders catch up, so the walk now waits a minute, and asks for longer lists.
  The price is that minute, for a gap that really is larger than the inbox.

| 4,000 events of 2 kB in two rooms, from six servers of which two start 12 s late; 1% withheld; budget 400 MB. Two seeds | 2013b56 | After |
|---|---|---|
| Requests for `/state_ids` | 559, 473 | 0, 0 |
| Until the last event showed, on a busy machine | 18 s, 16 s | 26 s, 21 s |

The old server was quicker because it left gaps for readers to fill. This needs no fault at all, and gives counts like the long run's.

## The late parent

Such a gap was always marked: the sync is `limited`, and pages stop there. But a member who had paged past it never heard of a parent that was sent
afterwards. It went into its place, took no position, and woke no sync. It now also takes a place at the end and vacates it, so it reads as [an event that moved](moved-events.md):
the next sync is `limited`, and a stock client pages afresh. Backfill does not do this, or each reader's scrolling would reset everyone's timeline.

We considered fetching a crossed gap again in the background, and did not build it. Any reader who reaches the gap already does that.

## Backfill and soft failure

Backfilled events were never soft-failed, so a banned user's message showed if it lay in a gap.

| Judge it by | Trouble |
|---|---|
| Nothing | The ban is evaded |
| The current state | Hides the history of everyone who has left since |
| The state before its child | Hides what was said just before a leave, if both are in the gap |
| The state that was current when its gap opened | Hides history that also lies in an earlier gap, such as all from before our join |
| **The same, for the first open gap that is deep enough to hold it** | Chosen. Its depth is taken from its parents, where we have them |

A banned user can still date a message into an open gap from before the ban. Nothing in Matrix tells that from one that was really said then.

**A wrong turn.** We applied the same rule to events that are *sent* for a gap, so that a late parent would show although its sender had left. Eight runs of the twin test
failed against the oracle, rightly: the specification judges a received event by the current state. That part was taken out.
