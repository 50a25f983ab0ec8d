# Uploads cost history on a server that had set nothing aside

The second half of K12, admitted in the project's own papers. The first half is [lowered-budget-overcuts](lowered-budget-overcuts.md).

**How it showed.** In the governor's rules, by a developer, a model. It was not run on a cluster. A server that was upgraded or restored with too many messages for the shares had each upload taken from the room for history, which was then cut.

**Cause.** With nothing set aside, the classes count for what they hold. With the uploads' share full, that could leave even less room than setting every share aside.

**Fix.** While history lies in the shares' space, uploads are refused once it fills 93% of its room, which no cut goes below. The room is never less than it would be with the shares set aside.

**Cost.** Such a server, when full, takes no uploads, other servers' files or very large joins until its operator raises the budget or accepts the cut. `cairn budget show` and the log say how.

**Twins.** An outage's extra bytes do not count as lasting in either mode. Queues and to-device messages still take from the room, up to their shares, since refusing them would stop federation and encryption.

**Test.** `test_uploads_cost_no_history_while_nothing_is_set_aside` in `tests/budget/test_budget_policy.py`. It fails without the fix.
