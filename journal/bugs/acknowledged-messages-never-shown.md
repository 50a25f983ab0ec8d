# Acknowledged messages were never shown, and then blocked their server

**Found by** an independent tester of the known bugs, a model, from K4 and K35: `known/k4_acknowledged_event_never_shown` and `known/k35_stuck_room_blocks_whole_server`.

**How it showed.** A server sent three messages whose parent we lacked, got a 200, and died. They were never shown, and no gap was marked.
If it lived, and gave neither the parent nor a state, its events filled its share, and then each of its transactions got a 429, for every room.

**Cause.** An event left the inbox only on some server's word for its state.

## Fix

| Rule | Where |
|---|---|
| A message is shown behind a marked gap 10 s after its parent was missed, if its origin has denied that, and otherwise after a minute. Its own auth events, if we have them, and the current state must allow it | `federation/fetch/shard/stranding.py` |
| It has a place in the timeline and none in the graph. It is no extremity, no server is given a state there, and its children wait as before. So no state is guessed | `rooms/intake/stranded.py` |
| Our state at its date decides who may read it, so a later member gains nothing | The same |
| When its state is known it is judged in its place, and is not shown again. If that state rejects it, it goes | `ingest._admit_shown` |
| Shown messages give up their space when the share is full. If what fills it cannot be shown, and its origin has itself denied the parent, that room's further events get an error instead of a 429, and the origin's other rooms may overdraw the share by a quarter | `Inbox.refusal` |

The events that a later state lets the room go past are shown too. They used to stay unseen in their gap.

**Cost.** A record can now have states and no verdict, which format 5 allows. During an outage of our own requests, messages appear behind a gap after a minute, and a `limited` sync follows when it fills.
One that is compacted before it is judged never becomes an extremity.

## What the first version broke

An independent tester of the fix, a model, found these. Each has a case in `test_stranded_messages.py`.

| Find | Cause | Fix |
|---|---|---|
| `rooms/stranded_message_never_synced`: a recent member never got a message from a slow clock | Its date hid it from him, and its verdict was no news | Unless history is open, a verdict that changes its state makes syncs `limited` |
| `rooms/stranded_message_passes_a_held_ban`: a banned member read what followed his ban | The ban was waiting too, and only our own state decided who reads | Nothing is shown past a waiting change of visibility, or removal of one of our members. One that is itself missing cannot be known, and the manual says so |
| `rooms/showable_messages_get_errors` | Behind a message that had given up its space, a new hole waited a minute, and its heirs passed for ones that cannot be shown | That hole is overdue at once, and no error is given while the origin has one that is not |
| `rooms/stuck_room_kills_healthy_room` | The error went to every room of the origin | Only to the stuck ones. Once the overdraft is used up too, the others get a 429 |

## Options that lost

- Judge it on our own state. Its descendants would inherit the guess, and a ban in the gap would be missed even after the origin came back.
- Hold the 200 until it is judged. That holds up the origin's other rooms, and an error makes the sender drop the event.
- Give errors by time alone, which was [tried before](../moved-events.md#a-parent-that-nobody-has-nor-its-state): the silence may be our own fault.

## What stays

[The conditions have since been tightened](../shown-before-the-verdict.md). It is a stated limit that a state event waits unseen, and so does a message from someone whose join is among the missing, or whose readers a waiting event may change. Clients take a state event in a timeline for the room's state,
so showing one is guessing a state, and showing a stranger's message lets any server write into the room. An event whose key nobody supplies cannot be shown either.
They are [no longer dropped by age alone](unseen-events-dropped-by-age.md).

## Tests

`tests/federation/test_stranded_messages.py`, and `test_also_if_messages_were_shown_before_their_state_was_known` in `tests/rooms/test_gaps_end_as_the_whole_graph.py`, which also passed 240 more rooms in versions 1, 6 and 12.
Two tests in `tests/federation/test_gaps_and_cuts.py` asserted that such messages stay unseen. They now assert that they are shown, that nothing is built on them, and the same final order.
The limit has `tests/federation/test_what_waits_unseen.py`.
