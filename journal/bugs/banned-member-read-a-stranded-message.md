# A banned member synced a message from after the ban

**Fixed** for `joined` and `invited` visibility, and narrowed for `shared`. The manual admitted it, and a tester, a model, reproduced it.

**How it showed.** The ban's server went down before it told us. A third server sent a child of the ban, and answered no request. After a minute Cairn showed that message, to the banned member too.

**The cause.** Our own state decided who may read a stranded message.

**The fix.** Under those two settings the message waits for its state, as in Synapse. For `shared` and `world_readable` history, see below.

**The cost.** In such rooms, a withheld parent with no state hides its descendants until some server gives a state after them.

**Test.** `test_none_is_shown_where_a_missing_event_decides_who_may_read` in `tests/federation/test_stranded_messages.py`.

## With shared history

The missing parent may be a message or the reader's ban, and all that we hold is the same. But only a few servers can have made such a ban, and each knows what it has made.

**The fix.** Before a message is shown past a hole, each server in the room that could remove one of our members is asked for the template of a join. It vouches for all if we have judged each parent that it names. Otherwise it is asked about each member, up to 100, and must cite that member's join and our power levels. Silence or a refusal makes the message wait, and the question is repeated. It needs level 7.

**The same mistake elsewhere.** A stranded message was read under our state at its date, which its sender chooses. So a member whose ban we already held could fetch a later message that was dated before the ban came. If any member of ours has gone since that date, the current state now decides.

**The cost.** While one of those servers is silent, stranded messages wait as they do under `joined`, and as they always do in Synapse. That includes a moderator's own server that dies just after sending, and is listed as `silent-moderator-holds-messages`. They are shown when it answers, or any server gives the parent or a later state. A member who has left cannot read a stranded message until it is judged. Each gap costs a request to each such server, or up to 100 if that server withholds events itself.

| What lost | Why |
|---|---|
| Show nothing before its verdict | Acknowledged messages of a plain member's dead server would never be seen |
| Ask the message's origin, and show it on silence | This was weighed first. The origin has gone silent in the common case, which would stay open |
| Do not ask a moderator's server that is also the origin | After an outage Synapse sends only its newest event. If our requests then fail, that is the leak |

**Tests.** `tests/federation/test_unseen_bans.py`. Its first also passed once with a real Synapse as the moderator's server.

**What the first version broke.** A tester, a model, found four faults. Each has a case in that file.

| Fault | Fix |
|---|---|
| After one failed question, the waiting messages counted as ones that cannot be shown. A restart of 40 s so gave 75 of 120 a final error, once they filled their origin's share | A 429 instead (`rooms/inbox/hold.py`). After ten minutes of silence, an origin that has denied the parent and filled its share has its messages shown, as before the fix. A 429 for good would stop its other rooms, and errors would lose messages |
| That remedy forgot a denial at the next silence, and a silent server kept the others from being asked | A denial stands until all have vouched, and all are asked |
| The current state brought its visibility along, so an outsider read a message from before the room was opened | The visibility is that of its date |
| Under the join rule `private`, no server gives even a member the template of a join | That of a leave is asked for next |

**What is left** of `unseen-ban-lets-member-read` is that full share, and a moderator whose server is not in the room by our state, or whom our ACL denies. Waiting for every server that was ever given power would hide these messages in most old rooms.

## No time limit

0.8.0 closes those. Every server that has a user with the power is asked, joined or not, and about every member of ours. A full share ends the 429 with an error for further events, and shows nothing. If `users_default` could remove a member, any server could have, so nobody can vouch.

The price is the one named above: a room with a departed moderator shows no stranded message until its parent or a later state comes. No server can do better without the leak. In one room the missing parent is a message, in another it is the reader's ban, and with the moderator's server silent we get the same bytes in both. Stock Synapse does not show that message either (`tests/federation/test_forks_beside_synapse.py`).
