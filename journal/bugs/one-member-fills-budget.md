# One member's messages cost everyone else their history

`known/k45_one_member_cuts_all_history`, `known/k45_remote_member_fills_the_floor` and K45, shown by an independent tester of the known bugs, a model. **Fixed:** first for our own members, as told here, and then for anyone by [cutting by room and weight](../cutting-by-room-and-weight.md).

**How it showed.** Within the rate limits, one member's 60 kB messages filled a budget of 30 MB in a minute. Another's private room kept 3 of its 45 messages.

**Cause.** The limits counted requests and not bytes, and the governor cuts the oldest messages, whoever caused the excess.

**Fix.** Each member has an allowance of bytes (`services/accounts/allowance.py`): a twentieth of the budget, regained over 30 days, and at least 1 MB a day. Every request that makes events
counts, and a change of name counts once for each room. Redactions, leaves, kicks and bans may overdraw it. It is a rate limit, so `limits.rate = false` lifts it.

**A hole in the first fix.** A second tester, a model, upgraded a room with 0.95 MB of bans in a loop, and was charged 2.4 kB each time (`upgrades_pass_the_allowance`). An upgrade now pays for all that it copies before it begins.
One that is larger than the whole allowance needs half of it, and is repaid afterwards.
A new room's state and invites count as events, and a member event's profile counts too. The state that a join fetches is charged to nobody, as it is other servers'.

**Cost.** One table, and a call to the member's shard for each 16 kB. A bot that sends more than that gets a 429. Each front can let 16 kB through uncounted.

**Option that lost.** Cutting the heaviest sender's rooms first. It ends "oldest first", and her messages are the ones that are too young to cut.

**A remote member.** Each fix that charges the sender breaks a promise or does nothing:

| Option | Why not |
|---|---|
| A 429 for the origin | One member of a large, honest server would stop all of that server's traffic, in every room |
| An error for each of that member's events | The next event by anyone cites them. Each member event cites the one before in its auth chain, so we must fetch them all or differ from the room |
| Keeping only the redacted form of replaced member events | Auth events are promised whole, and resolution can bring one back. Small events would still grow the floor without bound |

**One was built, and undone.** A remote member got the same allowance, for events with over 2 KiB of content. Past it, a large message or member event was stored in redacted form, with an error in the transaction's answer.
With rate limits on, the private room then kept 200 of its 200 messages. But a tester, a model, showed an honest Synapse user's long encrypted messages stored empty for good, on a budget with room to spare (`honest_messages_stored_blank`).
The error reaches neither the sender nor the readers. A repeated transaction also spent the allowance again, and a server that made up 150 members still cut the private room to 3 messages. Silent loss in plain use is worse than this bug.

**Test.** `tests/budget/test_allowances.py`. Its first two cases fail without the fix.

A later tester, a model, found that a large `/createRoom` was charged for its body and then refused by its own second charge. That charge now [refuses only later requests](forgotten-charge.md),
as `test_a_new_room_is_not_refused_by_its_own_charge` shows. It failed without that.

## What no server can avoid

Take a remote member who sends member events for ever, each with new random content. Each is valid, and cites the one before as an auth event.
A server that follows the room must hand the whole chain, signed, to any server that joins through it, and must judge a later event that cites any link of it. Even redacted, each link has a hash and a signature that cannot be derived from the others.
So following the room takes space without bound. Refusing only that member's events does not help, since the other servers accept them, and their next events descend from them and are judged against a state that holds them.
A server with a bounded disk must therefore stop following that room at some point, or stop altogether. The same holds for messages that come faster than the space can hold for `history.min_age`.
The best is to stop that room alone, as late as the others can bear, and to say so. `tests/budget/test_floods.py` asserts that.

A second reader, a model, checked this. It holds for state. For messages it holds only because the operator has set `history.min_age`. It does not excuse state that grows too slowly for a freeze, which has [its own fix](slow-state.md).

## Joins

**How it showed.** With rate limits on and 25 MB, one member joined remote rooms of 2 MB each. After eight, another member's room had 3 of its 12 messages. After eleven, all sends were refused for good. What a join fetched was charged to nobody, and was no growth.

**Fix.** A second count for each member, of a tenth of the budget. The size is known only from the answer, so the join is refused then, and taken back like any that cannot be stored.

| Option that lost | Why |
|---|---|
| The same count as for events | One honest large room would silence its member for weeks |
| Letting one join overdraw, and refusing the next before it begins | One room can fill the disk, and the member could then not accept even a small invite |
| Counting the state as growth | A freeze frees nothing, and honest large rooms would be frozen |

**Cost.** A room whose state is over a tenth of the budget cannot be joined unless `limits.rate` is off.
