# A knock crossed another member's first join

**Seen.** In a run with kills, a leave got a 200 while both servers kept the member's knock. It needs no kill.

**Cause.** A join's answer has the state as of its template. The room posts each local member's event in it to that member's shard, and `record` let any event from a room replace one from a handshake. Its one exception was a declined invite.
So the member was shown their older leave, and their withdrawal counted as a repeat of it. Likewise an invite vanished, a withdrawn knock came back, and a lifted ban returned.

**Fix.** Every row from a handshake keeps its event's depth and date. `record` ignores an event from the room that the member's own event cites, or that is both shallower and earlier.
A descendant is always deeper, so none is ignored. The date is compared with the later of the held event's date and the time when we recorded it, so skew between us and its sender does not matter.

| Option that lost | Why |
|---|---|
| Only the cited event | Two changes can cross one join, such as an unban and a knock |
| Only the date | A slow clock would hide a real ban |
| Only the depth | A new event on the join's fork can be shallower than the handshake's |
| Ignore every row of the import | The import may be the only news of a ban, and the room also posts older events as it catches up |

**Test.** `tests/membership/test_crossing_a_first_join.py`. Before the fix, 17 of its first 22 cases showed the wrong membership.

**A join in the state** is never ignored, as the room would treat its member as joined all the same. So a leave that takes back an unanswered join must reach the room itself.
It outdates other members' unsigned templates, and waits in the inbox for a join that is under way. In the second case the member is joined until the inbox releases the leave.

**Still open.** Each was reproduced on running servers, and ended once the held requests were let through.

- `left-join-returns`: the member's send gets a 200 while the leave waits in the inbox for a parent. They are also shown as joined while `send_leave` fails, and briefly if `make_leave` does.
- `fast-clock-hides-invite`: an unban dated 120 s ahead replaced an invite. An invite's row keeps no auth events, so the date decided.

| Fix considered, not built | Why not |
|---|---|
| Count the answer to a join under way as a receipt, and join again | It does nothing for an undelivered leave |
| Make a local leave as the import ends | It forks the member's events, and their shard still gets the join first |
| Hold first joins until every leave is delivered | One member's stuck leave would bar everyone |
| Keep an invite's auth events | It misses a ban with a late date, if both the unban and the invite cross the join |
| Ignore dates for the import's state | A real ban on a shallow fork would be hidden for good |
