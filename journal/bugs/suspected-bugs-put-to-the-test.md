# Suspected bugs, put to the test

These were listed on reading or on one sighting. A developer, a model, wrote a test of each trigger, with a control that passes. Those that showed have expected failures in `tests/known_bugs/limits/`. Unless a row says otherwise, the reason for leaving one open comes from reading, and no fix was built.

## Shown, and still open

| Bug | Cause | Why it is not fixed |
|---|---|---|
| `removed-machine-gives-false-keys` | Any recognised machine may give a list with a higher version | A cluster that has not heard of the removal cannot tell that machine from the others. A list would have to be signed by a majority of the last, which is a new protocol |
| `stranger-picks-whom-we-ask` | A request can fail before its signature is checked | [It comes from the protocol](what-synapse-does-no-better.md) |
| `long-lazy-sync-hides-bans` | Past the bound, the changes are not listed | [Fixed](churn-hid-a-ban-from-a-lazy-sync.md) but for the largest rooms |
| `deep-to-device-is-dropped` | It is checked like an event, whose limit is 127 | A client's parser may refuse the whole sync that carries it, for good. Moshi, a JSON library for Android, stops at 255 levels. So any stranger could stop a device if there were no limit, a higher one only moves the bug, and refusing the transaction stops all that its server sends |
| `old-cut-hides-fetched-message` | Such a cut left no record of what it dropped | Showing the message could undo a redaction |
| `handshake-settled-by-guess` | A second server's 500 ends the doubt about a decline | Without the guess, a dead inviter bars the join for 30 days |
| `past-state-stays-wrong` | A rejected event is stored as a message, which no state can name | Across a gap, [any server chooses what is named](rejoin-lacks-misjudged-state.md) |
| `client-keeps-lost-state` | The restored server does not know which keys to clear | A sync has no way to say "forget the rest" |
| `late-key-update-lasts` | Synapse forgets a transaction after a day | [Fixed for a paused node. A proxy's copy comes from the protocol](what-synapse-does-no-better.md) |
| `message-overtakes-its-key` | One reply carries at most 8 MiB of to-device messages | [Since fixed](a-message-overtook-its-room-key.md) |
| `bytes-outside-the-budget` | The meter skips `set-aside/` | Counting it would cut history for bytes that only the operator can free |
| `redaction-takes-later-soft-failure` | A soft-failed event has the position of the last shown one | Giving it its own changes what every sync compares. Its time of arrival is kept only to the second, and can lie ahead, so judging by that could spare an earlier event |
| `sliding-sync-repeats-events` | A page back from a limited reply has all that precedes it, and the reader stops at an event that has moved | Sliding sync gives no token to page back to, and a reader that discards its timeline needs those events |
| `conformance-failures` | A late event takes a place at the end of the timeline | Under `state` alone, members would never see it happen |
| `upgrade-from-0-5-misjudges` | The migration applies today's rule for stranded messages. The test stands in for 0.5.0 by leaving that rule out | The message [cannot be told](../late-verdicts.md) from one that cites a made-up event. [Each clause's verdict](upgrade-from-0-5.md) |
| `writes-wait-for-good` | Effects from one shard to another go in order, so one that cannot be parked stops all behind it | Dropping it would lose an acknowledged write |
| `one-server-holds-up-joins` | A transaction is refused whole | Refusing one event with an error loses it, as senders do not repeat that |
| `node-without-uplink-keeps-duties` | Only three silent servers count as our own fault | [Since fixed](lost-uplink-starves-peers.md) |
| `dead-objector-bars-key` | An objection outlasts its server | We receive the same bytes as from [a forger](objection-was-forgotten.md) |
| `busy-peer-bars-cutover` | Slow, full transactions with old dates are the sign of a backlog | A true backlog looks the same. [Since fixed](a-busy-peer-barred-cutovers.md) |
| `wide-transactions-fill-tiny-share` | Until an EDU is delivered whole, each recipient's ID is kept, and those alone fill the share | Dropping them would deliver messages twice. With 1,200 recipients both servers got through at their third try, and with 3,000 neither in twelve tries over two hours |
| `readers-fall-behind-cuts` | A cut spares events by their age | No shard knows how far each device has read |
| `synapse-gets-events-late` | The rest before a try is as long as the events have been refused | [Since fixed](../deliver-first.md) |
| `late-backlog-holds-room` | After a cut, every waiting event is ordered again | A cut changes which descendant is earliest, and no index says for which waiters |
| `fast-turnover-in-an-outage` | A dead disk counts for a day, beside the survivors' narrow stripes | [Cutting sooner lost](a-dead-nodes-log-kept-its-room.md). On scripted nodes, sends went on with half of the sealed history replaced, and stopped at three quarters |
| `redactions-freeze-busy-room` | A redaction's rows last until the horizon, and count as floor: 160 bytes beside an anchor's 20 | No cut frees them, so counting them as messages would cut history for nothing. The test shows the charge, and not the freeze |

A wrong guess: the first test of `late-key-update-lasts` restarted Synapse to empty its memory of answers, and passed. After a restart, Synapse listed the right devices, probably because it fetched the list again. The test now waits instead.

## Not shown

- **`/members` lists a malformed ID that a Synapse has banned.** It does, and that is the room's state: Synapse lists the same events. `tests/federation/test_malformed_member.py` compares them, and the entry is deleted.
- **`expired-message-returns`.** The message and its missed parent were dated a day ahead or not, the parent was pushed, fetched or a state event, and anchors expired once or twice. The message stayed hidden each time. One variant is a test in `tests/rooms/test_room_expired_history.py`. Then 2,000 random rooms of versions 2, 10 and 12 took 60 steps each (`tests/federation/test_expired_messages_stay_expired.py`, with `CAIRN_TEST_GRAPHS=2000`). Two fifths of their messages were dated a day ahead, three tenths were missed at first, and any could come again: pushed, walked back to, across a gap or by scrollback. None was shown twice, so the entry is deleted. The clock never reached those dates, and all the random events were messages. The first 400 rooms did find [a fault in a new fix](cut-hid-an-overtaken-message.md).
- **`version-1-events-come-late`.** Cairn and a Synapse each hosted a room of version 1, and both spoke in both. Synapse's transactions were held for 0.5 to 5 s, and requests to it for up to 2 s, through 20 cuts that kept three events. In three runs all of Synapse's 495 events came, the last 5 to 7 s after the speaking ended. The entry is deleted.
- **`flood-slows-light-server`.** Under a share of 100 kB, one server sent to a syncing device until it was refused, before each try of another server that had twelve messages. The flood's were of 100 bytes to 60 kB, and the twelve of 100 bytes to 10 kB. In all twelve combinations the light server was through by its second try. That was on one shard in process, without a sender's back-off, so the bug stays suspected.
- **`child-before-parent` and `servers-disagree-after-crossing`.** In [seven runs of three servers under faults](../testers-of-0.8.0/t-rooms.md), all 600 states that could be judged were Synapse's resolution of their extremities, and no child came before its parent. A further load of handshakes alone left two invites on which two Cairns differed.
