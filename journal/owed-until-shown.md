# An event is owed until Synapse shows it

**The problem.** Synapse answers 200 once it has queued a transaction's events. It may then drop them in two ways.
When 100 wait in a room, from all senders together, it deletes each that another of them cites. And it drops an event whose parent it lacks and cannot fetch from the sender.
[Letting it pull](letting-the-peer-pull.md) checked only replays, and not all of those. Four bugs were left, and reading the code found a fifth.

| Bug | Cause |
|---|---|
| A burst of live events was mostly dropped | Live events were never checked. Their repair needed a pull that came to us |
| Behind a proxy that hid `/event` and `/timestamp_to_event`, 142 of 408 events were lost | Only those two were asked |
| With our `/get_missing_events` blocked, 21 of 408 were lost | The last short page was not checked, and nobody sent the missing parent |
| Scripted servers got children before parents | A failover made a long queue into a replay, whose first page was every eighth event |
| The end of a replay could erase a debt that had just been made | Neither `settle` nor `caught_up` said which debt it meant |

[Deliver first](deliver-first.md) has since replaced the size of the window, its chains, and the waits for a server that refuses every question.

## The design

**One window for each room and server** (`federation/send/front/window.py`), for live events and replays alike. At most 11 events are outstanding ([32 at first](#outliers-and-order)). They go whole and in order.
The window waits until the last is shown, asks about each, and sends again what is lacking, after any ancestors that the server lacks too.
Until then the event stays in the outbound log, or its page stays unpaid. So a crash or a cut needs no code of its own.

**What is never shown steps aside,** as a refused event does, and the room goes on. A stuck server and one that will never take an event look alike, and the second must not block a ban for 30 days.
The room's shard lists those events, so each later try reads only them, and the copies that cuts have left.

**The questions** (`questions.py`) go from exact and cheap to inexact. `/timestamp_to_event`, `/state_ids` and `/state` leave out an event that is held only as another's parent. The rest do not.
Synapse's own 404 names the event, which tells it from a proxy's. An event that `/event` gives and `/event_auth` denies was rejected, and is not sent again.

**A server whose `/version` names other software is not asked.** The specification's 200 carries the result of processing each event, and Cairn stores before it answers. A server that gives no name is asked.

**Debts and absences have versions.** A sender can pay or erase only the version that it has read.

Deleted: thinning, the shard's record of pulls, the probe of each replay, the rule that made a queue into a debt, and the repair after a pull that fell short. Scripted servers pull nothing again, as in 0.5.0.

## Options that lost, and wrong guesses

- **A descendant as evidence.** It would cost one question for a page. But Synapse keeps exactly the newest event when it prunes, and crosses the gap behind it, so a descendant is what a loss leaves.
- **Checking only bursts.** Other servers' events fill the same queue, and a missing parent needs no burst at all.
- **Asking every server.** That adds a request for each event and server, where one transaction carries up to 50. The earlier design refused `/version` because a proxy or a fork could defeat it. A proxy now only causes checks. A fork that renames itself is not checked.
- **`/backfill` alone.** It lists a page in one request, but also lists an event that is in no timeline. It was used when questions queued, until [a second reading](#a-second-reading).
- **Thinning, for a server that hides everything.** Its pulls would be evidence. But only a child that comes before its parent makes it pull, and a server that never pulls then has them out of order.
- **Asking `/version` before the first transaction.** A server that hangs would delay its own write-off, and a room of 2,000 servers would open their connections outside the pacer.
- **Asking about events while `/version` had no answer.** A scripted server that was revived in the middle of the questions got `/state_ids`.
- **Taking a 502 for a blocked endpoint.** A Synapse that was killed got 502s from its proxy, and a model of that case lost an event. Only a refusal, twice in a row with an accepted transaction between, now counts.
- **Pushing every ancestor that it lacks.** That included history from before its join, which its clients would show as new.
- **Twenty long replays at once,** as before. With whole pages, another room's message waited 7.8 s behind 640 events. Four go now.

## What it costs

One run each against Synapse 1.167.1, three or four at a time on four cores. None lost an event. The last five rows have its stock `rc_federation`, and the three servers' room has forks, state events and redactions.

| Case | Lost before | Time now |
|---|---|---|
| A live burst of 300, with its pulls blocked | Some | 23 s, with the set-up |
| Three servers in turns, 135 events, with its pulls blocked | 44 | |
| Three servers, 408 events, of which 45 are live | 0 | 18 s after the last was sent |
| The same, with `/event` and `/timestamp_to_event` hidden | 142 | 21 s |
| The same, with its pulls blocked | 21 | 81 s |
| The same, with a cut, and a sender and Synapse killed | 0 | 14 s |
| Five servers send 100 live events each, and its log shows it pruning | Not run | 34 s |

After the last fixes the last four rows were run again, five tests at a time. They lost nothing, and took 26, 93, 9 and 46 s.
A backlog of 1,320 events in 24 rooms took 47 s with twenty replays at once, and 79 s with four. Another room's message waited at most 7.8 s and 1.9 s.

The promise checker's seed 301, with `--hosts --everyday 50`, was run twice on four cores that other tests were using. Both runs delivered every event in order, to servers that pull nothing.
Neither held every promise. The first failed `answers`, with a cutover of 207 s. The second failed `state`, in a dead server's room whose moderator's key came late. The cause of neither was traced.
The old design passed this seed once on quieter cores. Why it once left 12 events unsent is not known. Scripted servers share their rooms, so one may have shown an event that only another had taken.

Synapse is asked about one question for each event. Other servers get one request for `/version` from each new sender.
Scripted servers do not call themselves Synapse, so **the simulator's figures leave the questions out.**
A row stays in the outbound log until every Synapse shows its event, so a failover can repeat more to a Synapse that is behind.

**The source did not shrink.** These are lines of `federation/send/` and `debts.py`, and the constants there that are durations or back-offs.

| | Lines | Without batches of key updates | Durations |
|---|---|---|---|
| 0.5.0 | 2,533 | 2,533 | 38 |
| Letting the peer pull | 2,602 | 2,519 | 31 |
| This design | 2,744 | 2,661 | 31 |

## A second reading

A model that had not written this code tested it against Synapse 1.167.1 with its stock `rc_federation`, and read it. Each fault below has a test, most in `test_events_never_shown.py`.

| Fault | Fix | Cost |
|---|---|---|
| A message that crossed the leave of Synapse's last member was pushed 12 times, with over 300 questions, and stayed a debt. So did all that we said under an ACL | Events are given up once that server's 403 and our own copy of the room agree that we have parted | They are not pushed if the ACL is lifted later, as in 0.5.0 |
| A Synapse that hid `/version` and every question was trusted | Its answer to a transaction lists the events, which no proxy hides. Such a server is paced | So is other software that lists them and hides as much |
| A proxy's 403 with `M_FORBIDDEN` counted as "shown" | Only Synapse's own words count | If Synapse rewords them, our last events in a room go twice |
| A Synapse that had yet to store our join seemed to refuse all questions | One auth event that it holds proves that `/event` works | |
| A replay could erase what a second sender had set aside | That part of a debt has a version too, and the shard decides what is left. The sender's lock and flag are gone | |
| Giving up a room's oldest event after 30 days erased its newest too | Only old events are given up | An event can be tried for up to 60 days |
| One unshown event held a room for two minutes, though later ones were shown. So did each page of a retry | Any later event ends the tries. A retry has two, and live events go with each of its pages | |
| An event that was set aside made a rejoin wait, for up to 30 days | Only unsent events do | |
| `/backfill` stood in for exact questions whenever 12 were open, and missed an outlier | Deleted | A stock Synapse confirms only about 25 events a second |

Soft-failed messages, a ban of our last member, our last member's leave and a kick of its last were each pushed once, with `joined` visibility.
Three nodes were killed in turn and the server then moved, with talk in rooms of versions 1, 6 and 12. Synapse stored every event, in order.

Live messages, for 12 s at each rate, unevenly over 12 rooms. One run each, side by side on four cores that other tests were using. Times are from an event's date to Synapse's storing it. None was lost.

| Events/s | 0.5.0: median, longest | Now | Questions for each event | A claim of keys: 0.5.0, now |
|---|---|---|---|---|
| 1 | 39 ms, 56 ms | 35 ms, 51 ms | 1.0, where it was 2.0 | 0.01 s, 0.01 s |
| 5 | 33 ms, 80 ms | 37 ms, 77 ms | 1.0, where it was 1.9 | 0.02 s, 0.03 s |
| 15 | 28 ms, 60 ms | 29 ms, 111 ms | 1.0, where it was 1.3 | 0.01 s, 0.52 s |
| 40 | 345 ms, 6.2 s | 344 ms, 12.1 s | 1.0 | 0.02 s, 0.52 s |

The same reader checked three proofs. The first below holds, but did not justify trusting a nameless Synapse.
The second holds for compacted ancestors. For those from before its join it is a dilemma: the only other course shows old messages as new, and needs the room's whole history.
A third claimed that a sender which outruns Synapse's questions must accept weaker evidence. It did not hold, since a sender can fall behind instead, and a debt takes no space until a cut.

## The ceiling

Past ten requests a second, a stock Synapse delays each by half a second. Transactions are exempt and questions are not, so twelve open questions give at most 24 answers a second.
Members sent 45 messages a second for 50 s, unevenly over 20 rooms, to a Synapse on SQLite. The two versions ran side by side, three times, each on two cores.
Other tests overloaded the machine, most of all in the third run, so the rates of 0.5.0 are less than Synapse can take.

| | 0.5.0 | Now |
|---|---|---|
| Questions answered a second | None | 21.9, 22.1, 21.6 |
| Events stored a second, in the last 10 s of sending | 36, 37, 26 | 26, 27, 28, and falling as the windows filled |
| Median delay | 1.3, 1.6, 4.9 s | 4.5, 4.2, 4.9 s |
| Longest delay | 22, 22, 31 s | 56, 55, 57 s |
| Of 2,250, not stored 70 s after the last was sent | 89, 89, 273 | 0, 0, 0 |

This was the known issue `synapse-ceiling`, until [one question covered a window](one-question-for-a-window.md). One run with `sleep_limit` raised proved nothing: at a load average near 200, Synapse stored only about 9 events a second. So that remedy rests on its code.

**The best design then,** which was never built, parts the two jobs that one question does now.

1. **Pacing needs only to know that a page has left the queue.** When a window is half full, one `/backfill` lists its events. Those that are missing go again at once, and the rest make room. That is one question for 16 events, or about 350 events a second.
2. **Payment still needs the exact question,** since a listed event may be an outlier. A listed event becomes a debt that was sent, like one that is set aside. An audit asks about each with the turns that pacing leaves free, pays it, or sends it again.

Nothing is forgotten on weaker evidence than today's, and a crash or a cut treats the audit as any other debt. The price is that an outlier is repaired late.
At a mean rate over 22 a second the audit never catches up. When its copies outgrow their share, those that were listed should go first, so that only an outlier can be lost, where today a message that was never sent is.

More open questions would not do: Synapse refuses a server that has 50 waiting, and members' requests would share that fate. Paying on the listing alone is the shortcut that missed an outlier.

## A third reading

Another model compared the tests with those from before this design. The second reader's replacements are as strict, except that the test of queued questions had lost its case of a wholly missing event. That is back.

| Deleted case | Outcome |
|---|---|
| A debt arrives whole **and in order** through a queue that others keep full | It arrives whole, but each page is stored as 21 to 31, 10 to 20, and 0 to 9. Thinning kept the order, so this is the known issue `full-queue-reorders`. Pages of 11, which one pull covers, should keep it too |
| A refusal before a burst, or halfway through it | Restored in `test_backlogs_through_faults.py`, with the whole order asserted |
| A server that never pulls, and fails `/event` with a 404 or 502 | The same |
| A stuck server that then pulls, over a short, long or compacted gap | Restored there |
| A hang or a sender's age makes a queue into a debt, and under a quarter of a debt is pushed | Rightly gone with their mechanisms |
| Events of one date arrive in order after a lost pull | The new test prunes instead, so it is stricter about dates and leaves order to the first row |

**An outlier that counts as shown is a bug, not a limit.** The second reader once saw a message count as shown while a Synapse rejoined, though it was not in the timeline.
Synapse's code fits that: until it has the whole state it refuses the exact questions, and its `/backfill` lists outliers. The model peer repeats it every time. It was not repeated on a real Synapse.
The refusal has an error code of its own and ends, so a sender can wait. Behind a proxy that blocks the exact questions for good, a replay could at least push the event once, and does not.
Both were the known issue `outlier-counts-as-shown`.

## Outliers and order

| Change | What it mends | Cost |
|---|---|---|
| The refusal of a Synapse that is still joining ends the questions, and counts as "not shown" | An outlier stays owed through a join of any length | Meanwhile a room sends one window in two minutes, and that window then steps aside |
| A replay skips an event only on an exact answer | An outlier is pushed, whatever a proxy blocks | Behind such a proxy, what the server has fetched elsewhere is pushed again |
| A window holds 11 events, not 32: the newest, and the ten that one pull brings | A run of our own events keeps its order through a full queue | Three times as many round trips, so one busy room drains more slowly, and a stuck or mute server takes three times as long over a backlog. The times above are for 32, and were not measured again |

These were shown on the model peer (`test_an_outlier_is_not_shown.py`, `test_backlogs_through_faults.py`). Neither bug has been staged on a real Synapse.
While a Synapse joins, its ancestors count as unknown, not lacking. Otherwise each try would ask about the room's whole history since that join.

**The guess that 11 would end `full-queue-reorders` was wrong.** A pull counts every server's events. With another server's event after each of ours, in the same full queue, our 11 were stored as 5 to 10 and then 0 to 4. The known issue is now that case.
Bounding a window by depth would mend that example, but not a burst that follows our events and cites them. A window of one costs a round trip for each event, and another server can still hand over a child of our later events. Neither was built.

## One chain at a time

Another model read Synapse 1.167.1 and staged a full queue on it (`test_full_queue_on_synapse.py`). A second Synapse withholds a parent, and sends 100 messages behind it.
Synapse takes queued events by time of receipt, and prunes between two events. It pulls once, from the sender of the event in hand, and stores those ten by depth. The parent of the oldest is fetched as an outlier.

With the other server's message after each of ours, it stored the sixth of our 11 first, as the model peer had. **Now an event joins the outstanding ones only if its sole parent is the last of them,** and it stores all 11 in order.
Whichever of ours it keeps, the pull then begins with all our earlier outstanding events. A bound on depth lost, since forks put any number of events within ten steps.
After a wait in vain, windows go full as before. Otherwise a server that refuses all questions would get one event in 20 s.

The cost is a round trip for each run of our events. An event that is never shown also holds its room for the whole two minutes, if the next is not its child. So does one that a Synapse cannot confirm until its join ends.
These are our events stored a second, from a queue in one room, with the stock `rc_federation`. The three versions ran side by side, three times each, on eight cores that other tests were using.

| | Window of 32 | Window of 11 | 11, in one chain |
|---|---|---|---|
| 150 of ours in a row | 15.0, 15.1, 11.9 | 8.5, 8.7, 8.3 | 7.7, 8.7, 8.3 |
| 40, each followed by one of Synapse's | 14.8, 11.2, 11.1 | 10.2, 8.0, 9.0 | 4.5, 4.2, 4.2 |

**Two cases of `full-queue-reorders` were left.** In the first, a third server's burst cites our queued events, and the pull goes to that server. With three of ours and ten replies, a real Synapse stored our first last, in four runs of four.
The first proof covered only a sender that is cut off, since a child that only Synapse gets seemed to help otherwise. But our next event must descend from that child, so it does not stay private. The case is [a limit](#what-no-server-can-avoid).
The second was [a stall of over two minutes](#after-a-long-stall).

**A proof that did not hold.** It said that no sender can tell a stored push from a dropped one, if Synapse holds the event as an outlier and refuses the three exact questions. That covers only the questions that Cairn asks.
Synapse takes a pushed event only if every parent is in its timeline. So a sender can push a new child that it gives nobody else, and ask `/event` about that. This case was the known issue `outlier-counts-as-shown` again, until [doubts](bugs/an-outlier-counted-as-shown.md) were kept.
Such a child adds an event to the room, and needs a member of ours there. The parents in a `/make_leave` template might serve without one. Neither was tried.

## After a long stall

When Synapse is stuck for over two minutes, the window steps aside, the next one cites it, and a full queue deletes it. Synapse keeps our newest event, and pulls the ten before it.

**That pull comes to us, so its answer now keeps the order** (`federation/send/shard/pulls.py`). Synapse takes no event across a gap except from a pull, so this one place covers any number of windows, retries, failovers and cuts.
Once events have stepped aside, an answer that cannot hold the whole gap begins with our oldest events that the server lacks. The pull names the server's extremities, which say what it has. The nearest ancestors fill any places that are left.
If the pushed event's parent is crowded out, Synapse drops that event, which is still owed. One row beside the debt counts offers, so that events which are never taken are passed over after three.

A retry's window is now one chain too, until it has waited in vain. Otherwise live events could be outstanding in a full window just after the debt, and that row, had gone.

Synapse 1.167.1 was stalled behind a full queue, with the sender's tries shortened, since one held pull stalls it for only 60 s. One run each.

| Our events | First stored, before | Now |
|---|---|---|
| 25 in a row | The 14th | All in order |
| 14, in turns with a third server's | The 9th | All in order |

**The cost.** After a stall the newest events no longer show at once. If the room has gone quiet, they wait for the debt's next try, which can be as far off as the stall was long, and at most six hours.
Synapse asks for the state before each of our events whose parent was crowded out. Other pulls cost one more read of a row.

| Option that lost | Why |
|---|---|
| Stepping aside only on evidence | If Synapse discards a whole window, as a spam filter may, only a later event can give evidence, and pushing that one is the bug |
| Leaving one event out between chains | Other servers' events can put it beyond the pull's ten. Retries and a new sender would fill the hole |
| Refusing the pull once | A second stall, or a second queued event, gets past it |
| Answering with more than ten | The specification makes the limit a maximum, and a backlog has no bound |

## What no server can avoid

**A server that answers no question about a room.** Take two that answer 200 to every transaction. One stores at once, and the other is a Synapse that is stuck for a time T behind a proxy.
While events come in order, neither asks for a parent before something has been dropped, so a sender sees the same from both. Any pace that ever sends a hundredth event overruns the second, for some T.
A later pull may go to any server of the room, so it need not tell us. Only sending everything for ever is safe, and that needs every event for ever.
So a sender can only lower the odds. A server that may be a Synapse got each page twice, 10 s apart, and now gets [33 events a second](deliver-first.md).

**A third server's burst that cites our queued events.** Our member writes A, B and C. Synapse S is stuck, for a time that no sender knows, and T is a third server in the room.
The proof lets a sender push anything to S at any time, and assumes two promises. By the seventh, S cannot stop the room for T, so T gets each event of a member, and its ancestors, while S is still stuck. By the fifth, our events in a room form one line of descent.

1. T gets A, B and C. Its members reply with a chain of ten from C, and T pushes the last reply, R, to S. Its transactions to us are slow, so none of our events cites R.
2. Finitely many events are before R in S's queue. They may include children that we made for S alone, to survive the pruning and pull A from us.
3. Our member writes D. Every event that we signed earlier is an ancestor of D, so T learns of them all.
4. T sends S more events, until 100 wait. They cite each event that is before R in the queue, and none cites R. These are valid forks, and two servers that have yet to hear each other can make them in good faith.
5. S goes on, and deletes every queued event that another cites. R is now first. S pulls from R's sender, and stores C and the replies.

We have no part in step 5, and cannot take back or move up a queued event. So A comes after C or never, though we could reach S all along.
There is a shorter way without the fifth promise. Delay all that we send to S. A sender cannot tell that from a cut, so it must give T the three events after some finite wait, and a longer delay leaves nothing of ours before R.

So no sender can promise the order under such a burst. The proof does not say that every such run is beyond help. A private child after each chain would save the runs in which our members then fall silent and nothing is delayed.
It would double the events of a quiet room for each Synapse in it, and make every other server wait for each Synapse's answer, always, since a stall cannot be seen coming. That lost.
Cairn sends what was left out, and paging gives the true order (`test_order_holds_unless_the_third_server_hands_over_a_later_event`, both cut off and not).

**Events that a Synapse is given and does not take.** Its next pull looks the same whether it refused them or our answer was lost. A sender that offers them for ever lets one refused event keep a later ban from that server.
A sender that stops after n offers is overtaken when n answers are lost. Cairn's n is three (`test_order_after_a_long_stall.py`).
Another model read this proof and the one before it. It found that this one holds, and that the other's shorter way holds by itself.

**A Synapse that cannot reach our `/get_missing_events`.** It takes a pushed event only if every parent is in its timeline, and crosses a gap only for an event that it has pulled.
So by induction a sender must push all the missing ancestors. A bounded disk cannot keep them all. Those from before its join would reach its clients as new messages, back to the room's start.
Cairn pushes the rest (`test_so_it_is_for_one_live_event`), and keeps the event owed in case another server fills the gap.
