# Joins took the disk to several times its budget

K55, admitted in the project's own papers, and reproduced by a developer, a model.

**How it showed.** One member joined five remote rooms with 7 MB of state each. The disk reached 74 MB in a budget of 20 MB.

**Cause.** A write reserves the bytes of its request. What we then fetch reserved nothing.

**Fix.** A room's state, missing events, auth chains and fetched history wait for room like any write (`federation/verify/front/reserving.py`), behind members' lighter sends. After 20 s without room a join gets a 429, and a fetch is tried later.
The same five joins now peak at 17 MB.

**Cost.** A large state is stored in pages of 256 kB, where they had 2 MB. What a refused join has stored stays in the floor, and serves its retry.
The room's servers have taken the join by then, so it is [taken back](failed-join-stayed-on-the-resident.md).

**Twins checked.** A standby's copy stops at its budget (`test_a_standby_stops_at_its_budget_and_takes_over_only_once_it_is_raised`), and [small uploads](small-uploads-cut-history.md) are charged in full.
By reading, debts to dead servers need no reservation: there are two small rows for a room and a server, whose member event is larger and was reserved.

**Test.** `tests/budget/test_fetched_bytes.py`. It fails without the fix.
