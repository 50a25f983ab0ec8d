# A long walk back repeated events that moved

**Fixed.** Found by a tester, a model, who was looking for the cause of [a child before its parent](full-inbox-reorders.md) in `/messages`.

**The search.** Three scripted servers shared a forked graph of 900 events, and pushed their own at different speeds into an inbox of 3 MB. Up to 15% could not be fetched.
Five readers paged all the while: both ways, in large and small pages, and through the gaps of limited syncs. Each page was recorded with its times.

## A child before its parent

The first 457 walks had 22 such pairs. Each was in a walk back, in two different pages, and no reader had seen the child when the parent's page was asked for.
None was within a page, in a walk forwards, in a walk after the gaps had closed, or in a run whose peers served everything.

Take `first ← link ← last`, with `link` missing. `first` joins the end, [as it must](late-ancestor-had-no-mark.md#why-the-order-cannot-be-known), and a page gives it as the newest event.
Then `link` comes. Every later page of that walk is older than `first` to the client, so the server can give `link` out of order, or never give it, or end the walk with an error.
It cannot take the first page back, and giving `first` again is a repeat. Leaving `link` out, with `last` and all else that descends from `first`, hides acknowledged messages.
An error leaves a client that keeps its token unable to read further back. Cairn gives `link`, and the next sync is `limited`. The limits named only syncs, and now name walks too.

**Checked** by a second reader, a model. The proof holds. It does not depend on giving `link`: `last` was acknowledged before the walk began, and can only come in a later page than `first`.
The line in the limits said too much, that a later page always gives `link`. A walk that has crossed the gap never does, as a test now shows, and the line is corrected.

## The repeat

The same runs gave some events twice in one walk, 201 times in the worst. A token lists the stretches that its walk has read, and a move between two pages starts a new one.
It kept the last eight. An event from a forgotten stretch that had moved into the walk's path was given again.

| Option | Trouble |
|---|---|
| Merge the oldest two stretches (reasoned) | With the older count of moves it loses events, and with the newer it still repeats some |
| A longer token (reasoned) | A request line of 8 KB holds about 300 stretches, and then the bug is back |
| Use the device's record of its syncs (reasoned) | Two walks of one device would hide events from each other |
| **Move a full token's stretches to a row, and name that** | A write for every eighth page that follows a move, and a read of each such row for every later page |

A row's name is its digest, so a retry writes nothing new until the next move. A client can make tokens up, so a user gets 32 rows for each move in the room, and then an error. Cuts delete the rows.

**Test.** `tests/federation/test_walks_beside_late_links.py` gave 23 of 30 moved events twice before the fix.
`tests/rooms/test_trails_behind_a_cut.py` fails if a cut keeps the rows of a walk that it has passed, or deletes those of one that can go on.
By reading, a cut examines only a room's first 2,048 rows, so any others wait for later cuts.

## A page that waited for a gap

Later runs had three pairs whose child had been seen before the parent's page. In each, the child lay above where the walk began, and both moved later: the same limit, with a longer chain.
Two showed another fault. A page was read, waited 1.8 s for a backfill that added nothing, and was then given as it had been read, though the gap had closed.
Its mark was false, and going forwards it skipped what had come. `/timestamp_to_event` did the same. Both now read again after every wait, which costs one more read at a gap that stays open.
