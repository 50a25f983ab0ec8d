# One member's one-time keys filled the budget

`move/one_time_keys_fill_budget`, found by an independent tester of 0.6.0, a model.

**How it showed.** With the default rate limits, 26 devices stored 101 MB of keys in a budget of 300 MB. Every message was cut, and all sends stopped.

**Cause.** The limits were counts for each device, and did not follow the budget. Sliding sync windows had the same kind of limit, and aliases had none.

**Fix.** A `MeasuredQuota` covers the five tables of a member's device keys. Another covers their windows, and drops their own oldest connections. An alias counts as state that its creator has added.
The quota stores nothing. The shard measures a member's rows once, adds whatever it lets in, and measures again when that sum passes the limit. So it works at level 6, and counts keys that were stored before it.

**Option that lost.** A stored count, as for key backups. It needs a migration, a refund at each of six places that delete keys, and level 7.

**Wrong guess.** At 1/200 of the budget, the smallest cluster refused an honest account with 100 devices. A fault test showed it, and the limit is now that of key backups.

**Cost.** One scan of a member's keys at their first upload after a shard opens. Keys that are already over the limit stay until their devices are signed out.

**Tests.** The last three in `tests/budget/test_one_members_floor.py`.
