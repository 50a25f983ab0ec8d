# One member's messages cost everyone else their history

`known/k45_one_member_cuts_all_history`, `known/k45_remote_member_fills_the_floor` and K45, shown by an independent tester of the known bugs, a model. **Fixed for our own members, and for a remote member's large events.**

**How it showed.** Within the rate limits, one member's 60 kB messages filled a budget of 30 MB in a minute. Another's private room kept 3 of its 45 messages.

**Cause.** The limits counted requests and not bytes, and the governor cuts the oldest messages, whoever caused the excess.

**Fix.** Each member has an allowance of bytes (`services/accounts/allowance.py`): a twentieth of the budget, regained over 30 days, and at least 1 MB a day. Every request that makes events
counts, and a change of name counts once for each room. Redactions, leaves, kicks and bans may overdraw it. It is a rate limit, so `limits.rate = false` lifts it.

**A hole in the first fix.** A second tester, a model, upgraded a room with 0.95 MB of bans in a loop, and was charged 2.4 kB each time (`upgrades_pass_the_allowance`). An upgrade now pays for all that it copies before it begins.
One that is larger than the whole allowance needs half of it, and is repaid afterwards.
A new room's state and invites count as events, and a member event's profile counts too. The state that a join fetches is charged to nobody, as it is other servers'.

**Cost.** One table, and a call to the member's shard for each 16 kB. A bot that sends more than that gets a 429. Each front can let 16 kB through uncounted.

**Option that lost.** Cutting the heaviest sender's rooms first. It ends "oldest first", and her messages are the ones that are too young to cut.

**A remote member.** One with no power changed its member event 1,100 times, at 60 kB each, and a private room kept 3 of its 200 messages. It now has the same allowance (`services/federation/large_events.py`).
Past it, a large message or member event is stored in redacted form, with a member's name and avatar, and gets an error in the transaction's answer. So it is not acknowledged, its server is not held up,
and later events can cite it. Its ID and all that auth reads are the same, so the state has the same events as on other servers. With rate limits on, the same case then kept 200 of 200.

Only events with over 2 KiB of content count, so a busy bridge is left alone. They count once their transaction has succeeded, and only when the member's own server sends them, so neither a retry nor a replay spends the allowance.
The cost is two calls to the member's shard for a transaction with such an event, and that our members see those messages empty.

| Option that lost | Why |
|---|---|
| A 429 for the origin | One member of a large, honest server would stop all of that server's traffic, in every room |
| Storing nothing of that member's events | The next event by anyone cites them. Each member event cites the one before in its auth chain, so we must fetch them all or differ from the room |
| An allowance for each server | The largest honest servers send most of all traffic |

**What stays open.** Each valid state event costs some bytes for good, and a server that stays in the room cannot refuse it. So no fix bounds a flood of small events, or a server that makes up members,
pads the fields that a redaction keeps, or has us fetch its events. Settings are stored whole, as they act by their content. The remedy is a ban, or leaving.
`tests/known_bugs/known/test_k45_remote_member_fills_the_floor.py` shows it with 150 members.

**Test.** `tests/budget/test_allowances.py`. Its first two cases fail without the fix. So does `tests/budget/test_remote_allowances.py`.

A later tester, a model, found that a large `/createRoom` was charged for its body and then refused by its own second charge. That charge now [refuses only later requests](forgotten-charge.md),
as `test_a_new_room_is_not_refused_by_its_own_charge` shows. It failed without that.
