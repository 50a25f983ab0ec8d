# A join that its member had taken back returned with another's

**Found by** a model that tested [an earlier fix](knock-crossed-a-first-join.md).

**How it showed.** A member left an unanswered join. Another member's join then brought a state from before that leave. The first was shown as joined, and could send, until the leave reached our copy.

**Cause.** The real leave cannot enter our copy before it is delivered and its parents have come.

**Fix.** The import ends such a join with a local leave, under the same lock, and does not post the join to the member's shard.
That option had lost because it forks the member's events. Dating the leave just after the join makes the fork harmless: it replaces nothing newer.

**Cost.** The room gets two leaves. A leave that is delivered during the other join is remembered only at level 7.

**Test.** The first two in `tests/membership/test_outdated_copies.py`, which failed without the fix.
