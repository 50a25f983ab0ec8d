# One question for a window

**The problem.** [Each event cost a question](owed-until-shown.md#the-ceiling), and a stock Synapse answers 22 a second. One room drained at 8 events a second, or 4 in turns with Synapse's own.

**The wrong guess behind it.** `/backfill` had been dropped because it lists outliers. In Synapse 1.167.1 that is true only of the events that the request names. Its walk back from them joins on `NOT outlier`.
So one request that names only the newest event is exact evidence for all the others. The model peer had no walk, and so agreed with the guess.
`test_its_listing_shows_a_window_and_leaves_out_an_outlier` holds a real Synapse to this. Other versions were not read.

## The design

| Change | What it saves |
|---|---|
| A window polls with one listing from its newest event. If more events wait, that one stays outstanding, and the next listing shows it | Ten of eleven questions |
| Synapse's own events may lie between outstanding ones, if our answer to one pull would still bring them all | Four of five questions, when the two servers talk in turns |
| The listing also names a waiting event that another server may have cited. What it shows is never pushed | The round trip for each run of ours between a third server's events, once a room is behind |
| The first poll comes after 50 ms for one event, and 170 ms for eleven, not 200 ms | Most of a short run's wait |
| Rooms in which nothing waits ask in turn, four a second, or after 10 s | Their batches grow, and fewer requests meet the rate limit |

These are counts. The changes were timed only together.

## Measured

`tests/federation/measure_synapse.py` against Synapse 1.167.1 on SQLite, with its stock `rc_federation`. The versions ran alternately, three times each, with all servers on two cores of a busy machine.
Figures are our events stored a second, or delays from sending to storing. What was stored was always in order.

| Case | 0.5.0 | A question for each event | Now |
|---|---|---|---|
| 300 queued in one room | 17.4, 26.7, 17.5 | 8.3, 8.4, 8.3 | 18.0, 19.5, 18.8 |
| 60 queued, in turns with Synapse's own | 27.4, 26.8, 26.0 | 4.6, 4.6, 4.6 | 14.8, 15.1, 14.4 |
| 8 a second, in turns with a third server's: median delay | 31, 30, 40 ms | 8.2, 8.5, 8.6 s | 130, 128, 127 ms |
| 5 a second over 12 rooms: median delay | 31, 36, 29 ms | 36, 42, 48 ms | 32, 42, 42 ms |
| 45 a second for 30 s, unevenly over 20 rooms | 26.3, 28.3, 24.3 | 17.7, 17.4, 18.0 | 22.6, 25.9, 23.6 |
| The same: of 1,350, missing once none had come for 40 s | 360, 361, 361 | 0 | 0 |
| The same: longest delay, of those stored | 17, 15, 20 s | 47, 48, 46 s | 35, 28, 31 s |
| The same: questions | 0 | 1,377, 1,378, 1,393 | 542, 446, 495 |

This Synapse was itself the limit. It took 1,500 events queued over 20 rooms at 31 and 26 a second from 0.5.0, and at 29 and 25 now. So no real server has shown the new ceiling.
Talk in turns is still slower than in 0.5.0, since Synapse idles between the end of a short window and the next poll.

## What it costs

- Synapse sends each listed event back, so the traffic from it about equals the traffic to it.
- With over four rooms a second to ask about, an event stays in the outbound log for up to 10 s longer, and a dropped one is sent again that much later.
- **A ceiling remains, ten times as high.** Against the model peer with Synapse's rate limit and no cost of storing, 24 rooms drained at 253 events a second, or 119 in turns with its own, and one room alone at 61. One run each. That is not proved to be the best possible: a listing can hold 100.
- **The source grew again.** `federation/send/` and `debts.py` have about 3,300 lines, against 2,533 in 0.5.0. No special case became needless, since each question is some proxy's only one.

## Options that lost

- **Pace by a listing and pay by exact questions later.** Over 22 a second the audit never catches up. It is needless once the listing is exact.
- **A mark on the pushed copy,** which would prove that the push was stored. Synapse strips `unsigned`, so the mark would have to pose as a signature, and other servers would be given it.
- **A stored child as proof of its parents.** The child may have come by a pull from a third server, which we do not see.
- **Windows across a third server's events.** With six of ours in turns with five of theirs, one more reply is the event that a full queue keeps. Its pull goes to that server, and misses our first.
- **Windows of over 11.** They would raise the ceiling, but then every pull would have to be answered as [after a stall](owed-until-shown.md#after-a-long-stall), and a third server's burst would reorder more.

## A second reading

A model that had not written this read Synapse's walk again, and found it exact. Hidden history and partial state give redacted copies, whose IDs are the same. Soft-failed events are listed, and no push would change their verdict.
Rejected events and some redactions are left out, which is safe but [was slow](bugs/hidden-events-held-their-room.md). Against Synapse 1.167.1, whose database was read afterwards:

| Case | Outcome |
|---|---|
| Three servers, 318 events queued and 120 live, with the stock `rc_federation`, compaction and a cut of 8 s. Two senders were killed, or Synapse, or none. One run hid the exact questions | All stored, in five runs of five, after 52 to 72 s |
| Two servers talk at once with `joined` visibility, while a proxy drops 12% of transactions and 70% of pulls. Versions 1, 11 and 12, the last during a partial-state join | All 300 stored in each |
| 31 events in doubt, through compaction and a kill | Pushed again after 2, 21, 46 and 96 s. Once the proxy was opened, two questions ended the doubts |

In the first case, with a client that only synced, 16 events never came in its syncs, and 14 syncs were `limited`. Synapse had fetched each of the 16 as a parent, and such an event keeps its place among backfilled ones.
In another run, a client that paged back 100 events at each `limited` sync still lacked three. Paging afterwards gave them all. No queue need be full for that, so the manual's limit on order now names the wider case.
Its [shorter proof](owed-until-shown.md#what-no-server-can-avoid) covers a third server that we do not control. Where all the senders are Cairn, each could first wait for the others' events to be shown. That was not built.
