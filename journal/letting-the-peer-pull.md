# Letting the peer pull a backlog

This design was never released. It gave way to [keeping an event owed until it is shown](owed-until-shown.md). The proof for a server that stays away still holds.

**The problem.** Synapse answers 200 once it has queued a transaction's events. When 100 wait in a room, from all senders together, it deletes each that another of them cites.
0.5.0 [polled `/event` after each page](bugs/backlog-pruned-by-synapse.md), in the one loop that serves the server. So every other room waited (65 s behind 1,000 messages), a peer that showed nothing turned a pause of 1 s into 6 s,
and events were still lost: when `/event` was hidden, when three servers sent at once (197 of 360 arrived), and after ten minutes.

**The design** (`federation/send/front/replay.py`). Each room's debt is replayed by a task of its own, which puts its events in the server's ordinary queue. Nothing waits in that queue's loop.

1. A page is 32 of our events. Every eighth is pushed. None cites another, so Synapse drops none, and it pulls the seven before each.
2. The room's shard notes what its answers to `/get_missing_events` gave. Whatever was not pulled is then pushed, unless the server has it.
3. The page is paid once `/timestamp_to_event`, or failing that `/event`, shows what was pushed. Where they show nothing, the pull for the last one is the proof.
4. Otherwise the same page is tried again. Synapse queues an event once for each sender, so that cannot overrun it.
5. The room's live events join the debt until the last page.

| Case | What happens |
|---|---|
| The debt is a single page | It goes whole, and is checked if it has over eight events |
| It has the events already, from another sender's answer | It shows them by date, so they are not pushed. Later pages go whole, until it pulls again or fails to show one |
| A pull's answer is lost | It drops the pushed event, which is then not shown. Or its next pull overlaps, and the earlier pulls no longer count |
| It cannot reach us | After 10 s the page goes whole, and is shown |
| It is stuck | Twelve tries, of 10 to 20 s each |
| It neither pulls nor shows | Two pages wait 10 s each, or one waits 1 s if it denies having even the room's auth events. The rest goes at once |
| It has dropped events of ours all the same | Its next pull falls short of its own extremities. Ours in between become a debt, 15 s later |

A room's queue becomes a debt when it holds over 32 events, and either the server has just failed or taken over 2 s, or the events are over 10 s old, as after a sender's death.
Any other queue is the room's present rate, and goes at once.

## Options that lost, and wrong guesses

- **Pulls as the only acknowledgement, with no `/event`.** A server that has the events already is as silent as a stuck one, and in a room with several senders that is the usual case. One needs the next page at once, and the other must not get it.
- **Pushing everything, and repairing only what a pull shows to be missing.** Clients would see the newest messages first. By its source, Synapse also soft-fails the older messages of a member whose leave it has stored. So that is only the safety net.
- **Asking `/version` whether the peer is a Synapse.** A fork or a proxy would defeat it.
- **Age alone as the trigger.** A member sent 400 messages during an outage of under 2 s, and Synapse kept 125. A failed attempt now counts too.
- **Taking a pull for proof of storage.** A test that lost one answer lost five events, as the next pull fetched the dropped event but not all that was before it.
- **Believing `/event`, and pushing repeats as harmless.** Three servers in strict turns lost nothing, but five with forks lost 18 of 750. Synapse's log showed it pruning.
  The likely cause is that a sender whose events had all been pulled from others raced ahead, and filled the queue with repeats. And `/event` also gives an outlier, which is in no timeline. `/timestamp_to_event` leaves outliers out.
- **Pushing every eighth of other servers' events too,** so that pulls leave no outliers. Five servers still lost 6 of 750, and three lost 2 of 450.
- **No patience in a catch-up,** as before. A page takes two transactions, so a peer that failed every other one would never have been paid a page. One success now restores our patience.

## What it costs

One run each against Synapse 1.167.1, several at a time on four cores. None lost an event.

| Case | All stored after | Another room's message |
|---|---|---|
| 1,000 queued | 43 s | 0.2 s |
| 400, compacted, and then our last member leaves | 18 s | 0.2 s |
| 400, with its pulls refused | 41 s | 0.2 s |
| 400, with its pulls held for 40 s | 57 s | 0.2 s |
| A burst of 400, with no outage | 33 s | 1.4 s |
| 450, 638 and 750 from three, four and five servers, with live events behind | 21 to 51 s | |

Only the last row was run with the check by date. In `everyday` at 400/s, two servers of 60 were replayed to, and two are scripted to be slow. `bulk` sends nothing out.

A page costs the peer four pulls and some 15 questions, or 32 and more if it had the events already, and costs the room's shard those reads and a commit. A room whose members stay faster than a Synapse now lags there, where it used to lose events.
A server is listed as absent until its last replay ends. A peer that never pulls gets its first page out of order.

**Still open,** as `hidden-synapse`. Behind a proxy that hides both endpoints, what was not pulled is pushed unchecked. With several senders that overran Synapse: 8 to 55 of 450 were lost.

## What a second tester found

A model that had not written this code ran it against Synapse with its stock `rc_federation`, and against a second Cairn. Three servers owed both 363 events, with forks, state events, redactions and `joined` visibility, and 45 live events followed.
Nothing was lost in one run each with no fault, a cut, a kill of a sender, and a kill of both peers. Four faults were found, the first on running servers and the rest with the model of Synapse's queue.

| Fault | Fix | Cost |
|---|---|---|
| Twenty rooms that Synapse mostly had already put 640 questions ahead of members' requests. Two claims of keys timed out after 10 s, which leaves a device without a room key | Questions use 12 of the 16 requests to a server | Such a replay is slower |
| Any event of the same millisecond counted as proof of storage, so a lost pull lost events | Another ID at that date proves nothing, and `/event` is asked | A second question |
| No date gives a rejected event. Two pages with one used up all tries, and the rest went unpaced | `/event` is believed after two failed tries | Each such page still takes up to 40 s |
| After all tries the rest goes unpaced, and what a stuck Synapse then dropped was sent again only back to the cut, and for 5,000 events. The test of a stuck server had 1,000 tries | A gap that reaches further is owed from where the last hour's replay began | None |

**Still open,** as `dropped-burst`: events that go unpaced are never checked, so their repair needs a pull that comes to us.

## What no server can avoid

**A server that stays away.** Let it be silent for a time T, while our members write r bytes a second in its rooms. Whether it will return shows in nothing that we can observe, so keeping all that it may be owed takes rT bytes, for any T.
A bounded disk must therefore drop some, and only the choice is ours. Copies last 30 days, the newest stay longest, and the rest get the compacted answer.
`test_copies_last_30_days_and_then_the_server_is_told` and `test_cut_outgrows_the_outbound_share.py` assert that. A server that stores more slowly than members write is the same case, with r as the difference.

**A server that drops events and gives no sign.** Take two peers that answer 200, never pull and show nothing. One stores everything, and the other discards some. Their traffic is the same, so we must treat them alike.
Sending again for ever would give neither a new event. So each event is sent, and then counts as delivered (`test_so_is_one_that_never_pulls`).

A second reader, a model, checked both proofs. The first holds for a full share. The 30 days are a choice that it does not force, as copies go then even if there is room.
The second holds only for a server that shows nothing. A stock Synapse does show what it has dropped, to a sender that asks, so the limit was narrowed and the rest is `dropped-burst`.

With forks, and 408 events from three servers, a Synapse that hid both endpoints lost 142. One that could not reach our `/get_missing_events` lost 21, of which it rejected 19 for a missing parent. Each was one run.
