# A join that failed here stayed on the room's servers

**Found by** a developer, a model, while making [joins wait for the budget](joins-passed-the-budget.md).

**How it showed.** A join got a 429 because the room's state did not fit. The room's server listed the member as joined, and we did not. Its twins are a 502 for a missing key or an unsound state, and a node that dies in the import.

**Cause.** The room's server takes a join before we see its answer, and nothing told it of a failure.

**Fix.** Once the answer is in, the room's shard records the join and an errand (`federation/inbound/unfinished_joins.py`). Storing the room ends that. Otherwise the errand leaves through the same server, for up to a day, if its template still cites that join.
The leave is committed only while no join is under way. The next join is dated at least 5 s after it, so from room version 2 it wins even if the leave arrives late.
Version 1 resolves by depth and a hash, and there a delayed leave undid the later join in 11 of 18 rooms (`take_back_undoes_join_v1`, by an independent tester of fixes, a model). So nothing is taken back in version 1.

**Cost.** A table, and a row and an errand for each first join. Other members see a join and a leave for each failed try, and a retry can wait 5 s.

**What stays**, as `half-joined`. A join by invitation is not taken back: a leave would use up the invite, so a passing fault would shut the member out until someone invites them again. They still see the invite, and accepting or declining it settles both sides.
Nor is a join whose answer never came, or was too large for the budget to read, since only the answer says whether the member could come back. The expected failures are `test_failed_join_by_invitation_stays.py`, `test_failed_join_in_version_1_stays.py`, `test_join_whose_answer_is_lost_stays.py` and `test_join_with_too_large_an_answer_stays.py` in `tests/known_bugs/federation`.

**Test.** `tests/federation/test_unfinished_joins.py`. A missing key and a full budget show the fix, and the others guard its limits.

## Since 0.6.0

The mechanism above and its expected failures gave way to [one row for each handshake](../one-row-for-handshakes.md), with tests in `tests/membership/`. A join is finished or taken back in every room version, whatever became of its answer.
