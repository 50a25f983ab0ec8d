# A cut lost a redaction from our absence

**Found by** a tester of clients, a model: `cut_loses_redaction_while_away`.

**How it showed.** Our last member left, a message of their stay was redacted, and they rejoined. Its text was still served. Once a cut had passed the rejoin, no device ever heard of the redaction.

**Cause.** The history of an absence was fetched only when a reader paged into it.

**Fix.** From level 7 a rejoin leaves a task that reads the absence without storing it. If it meets a redaction of an event that we hold or have compacted, or one whose target is hidden, it fetches the history down to there, as a reader would.
It tries again while servers fail, until a cut passes the rejoin.

| Option | Why it lost |
|---|---|
| Always fetch the absence | Every rejoin would store history that nobody asked for, in place of other messages |
| Store only the redaction | Its sender's power is judged by its place, which only the history above it proves |
| Read it just before a cut | The text is served until then, and a cut for space cannot wait for peers |

**A wrong guess.** The first walk ended at any known event. But the answer to the join brings the absence's state events, so it must end only at one with a place.

**A hole,** found by the same tester: `brief_return_loses_redaction`. If the member left again before the absence was read, the task ended as if it were done. A room now lists its 16 newest unread absences, and each return takes them all up.

**A regression,** found by a tester of this fix, a model: `return_cuts_what_we_held`. One redaction behind 45 MB of messages had all of them fetched under a budget of 60 MB, and the cut for space took the room's earlier history. The walk now also ends at a 500th of the budget.
It counts whole pages, as they are stored whole, so under a tiny budget even the newest page can be too large. The same tester showed that: `absence_page_is_discarded`.

**Cost.** Up to that much is stored though nobody asked, and a full budget cuts as much. A rejoin makes a request for each hundred events of the absence, and at most fifty to each of five servers.

## From level 8: only the redaction is stored

Those bounds changed answers: a redaction was missed behind 5,000 events, behind a 500th of the budget, or if no server gave it before the cut.

**A wrong guess** was the table's second row. A sender chooses a redaction's parents as freely as its auth events, so the state at its place proves no more than those do. What limits a former moderator is the state at the *target*, which we have.
So the walk stores each redaction that concerns us as an outlier, and applies it as one that was fetched. Nothing else is stored, which removes the need for every bound, and a cut changes nothing.

The walk saves its place after each page, so a failure or a new front repeats one page. What no server gives is asked for again, at most daily, for as long as a member is in the room.

**Cost.** A request for each hundred events of the absence. In a room with an anchor horizon, a redaction of an unknown target is stored too, as that may have expired. Until a reader pages back to the redaction, members get no reason for it.
An absence that 0.7.0 had read as far as its bounds is not read again.

**Test.** `tests/federation/test_redactions_in_an_absence.py`.
