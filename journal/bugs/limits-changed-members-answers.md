# Limits on work, and later events, changed what members were told

**Found by** two testers of clients, both models.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| A mention, a call or the only unread message, was never pushed if five others followed | A round took the newest five | The shard ranks them, and then takes five. Ranking on the front, by highlights alone, missed calls | The rules are run on each of a round, and not on five |
| A restart pushed what had come while notifications were off | The pusher's place was stored only after sending | Also when rules or ignored users change | A write for each change |
| Moving the read marker wiped a client's unread threads | A room that came only for its account data had no counts | It has them | A call, if the front does not know them |
| Unread counts changed when somebody joined or left | Rules were given the room's present size | From level 7, sizes up to 10 are kept by position. Older events keep the old behaviour | A row for each join and leave of a small room |
| A receipt for a redaction's stand-in cleared nothing | Its ID did not say where it stood | The ID ends on its position | A device may get one stand-in twice across the upgrade |
| A filtered sliding list never heard of a kick | A room that was left had no type or encryption | They are read from the state at the departure | Two reads for each such room of a connection |
| The directory missed a member with over 50 rooms | Only 50 were checked | The rest are, for the best 100 such matches | Calls for each |
| The main timeline's receipt went after 200 threads | It counted as one of them | It stays. Older threads' receipts still go | None |

**Options that lost.** Raising each limit only moves the case. Keeping every size would add a row to each of millions of joins, though no predefined rule tells 11 members from more.

**Tests.** `tests/client/test_answers_past_limits.py` and `test_what_a_round_pushes.py`.
