# Deliver first, and confirm in bulk

**The problem.** 0.7.0 held a room's next events until the server had [shown](owed-until-shown.md) the last ones. After a third server's event, ours waited for a transaction and a question.
With 85% of the peers passing for Synapses, a small `everyday` held 150 events a second instead of 600. No benchmark had shown that, as scripted servers called themselves Conduit.
A server of unknown software that serves no history got 22 of 100 messages in 30 s, and cuts kept copies of nearly everything for it.

Confirmation has to stay. Never asked, a real Synapse lost 90 of a burst of 200.

## The design

| Rule | Why |
|---|---|
| A room's live events go at once, until 48 are unconfirmed | Synapse drops nothing until 100 wait in a room, from all senders |
| One listing is asked for at 32, or when the oldest is 10 s old | The other 16 keep its queue busy meanwhile. The newest stays owed until the next question |
| Replays keep the window of 11, and so does a server for ten minutes after a drop | Many servers replay to a returning one at once, and one pull brings ten |
| A pull is answered with our oldest unconfirmed events | That keeps the order through a full queue, which the chains had done |
| Listed events are matched by sender and content hash | Deriving each ID was most of a listing's cost. The hash alone can be copied by a third server |
| A listing is asked for only if it saves a question for each 16 events in it | It carries every server's events |

**Two cursors.** A lane's cursor says how far each server has acknowledged, and how far it has shown. The log is trimmed by the second. The first decides everything that means "is behind":

- A new sender is pushed the rows between the two, sends none of them, and asks about the events. With one cursor it would repeat 10 to 20 s of all traffic, at the worst moment.
- A full log hastens the questions. A server is written off only if it is behind by the first cursor.
- `cairn status` and a member's rejoin go by the first. A leave, ban, invite or knock counts as unsent until it is shown, and so does a batch that has been asked about for 5 s.

The second cursor starts at level 8. Before that, questions are not put off.

**A server that refuses every question** is remembered as mute for a minute, unless the refusal is in Synapse's words about that one room. Empty lists count as refusals, if it gives no auth event either. So does a 5xx from other software whose `/version` works.
Replays and live events then wait for nothing.
If it names other software, its 200 is delivery: a fork of Synapse under another name answers questions, unless its proxy hides them all too.
If it may be a Synapse, the events stay in doubt, and [cuts keep them as for an absent server](bugs/a-cut-dropped-what-a-mute-synapse-lacked.md).

**After a long stall,** the pull with which Synapse resumes brings the next try of what has stepped aside. That try had been as far off as the stall was long (`synapse-gets-events-late`).
The first reading had said that nothing tells us when a stall ends. But a Synapse that has dropped our events keeps the newest, and must pull before it can store it.

Deleted: the chains, `within_one_pull` (but for its answer to fronts of 0.7.0), full windows after a wait in vain, and the listing's look-ahead.

## Measured

One run each, on four cores of a busy machine. `python -m sim run everyday --scale 0.005 --shards 4 --processes 1 --synapses 0.85`, for 20 s at each rate here. The figures for 0.7.0 are from the trial, on another day.

| | 0.7.0 | Now |
|---|---|---|
| Questions for each delivery, at 50, 300 and 600 events/s | 0.79 at 50 | 0.13, 0.05, 0.04 |
| p99 to a peer, at those rates | 286 ms, 3.5 s | 25 ms, 0.8 s, 1.3 s |
| Highest rate that held (600 was the last tried) | 150 | 600 |

The scripted Synapses store at any rate, and fetched half or more of our events from other servers at the higher rates. Listings took 1.7 to 2.4 kB for each delivery.

Synapse 1.167.1 with its stock limits (`tests/federation/measure_questions.py`):

| | 0.7.0 | Now |
|---|---|---|
| Questions for 120 messages, at 3/s over eight rooms | 120 | 47 |
| A quiet room's second message is stored after | 29 ms | 28 ms |
| A burst of 200 is stored after | 10.3 s | 6.7 s, with none lost |

## What it costs

- An event that the server has already fetched elsewhere is pushed all the same. The look-ahead had passed over some.
- Order through a full queue now always rests on the pull coming to us. If a third server's later event is the one that Synapse keeps, up to 48 of ours are stored late, where it was one chain.
- If the pull names an extremity that we lack, it gets the usual answer. We cannot tell which of our events that one follows, and ten needless ones would crowd out the parent.
- A mute Synapse overflows in a burst or backlog of over 100 events, and is mended only by the repeats. It had got one event a second.
- Rows stay in the outbound log for about 10 s. So a room's `--keep` no longer waits for its log to be empty before it empties what a cut holds.
- A server that may be a Synapse, and whose questions hang or get a 429 or a 5xx, is still waited for. For other software, see [the tester's changes](bugs/a-proxys-404s-made-us-trust-a-fork.md).

## Options that lost

- **Asking after 30 s,** as the trial did. At 50 events a second it cost 0.06 questions a delivery, and 10 s costs 0.13. Busy rooms ask by count either way. A quiet room's dropped event would have been sent again after 40 s, and now is after 10, as before.
- **A debt for each unconfirmed room,** in place of the second cursor. It is a write for every room and Synapse, several times a minute.
- **Trusting a mute server for good.** A proxy's bad minute would have ended confirmation until the sender changed.

A wrong guess: the first test of a full log still wrote the healthy server off. A cursor's own number lags behind the log, and had been read as that server's.
