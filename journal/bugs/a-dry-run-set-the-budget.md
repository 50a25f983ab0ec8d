# A dry run set the budget

**Found by** a developer, a model, from a tester's lead.

**How it showed.** `PUT /budget` with `"dry_run": true` changed the budget.

**Cause.** It ignored fields that it does not know. The requests beside it have a dry run, so a caller may expect one.

**Fix.** An unknown field gets a 400. **Cost.** A caller that sends more than the documented fields is refused.

**Test.** `tests/budget/test_a_budget_is_not_set_by_mistake.py`, which was seen to fail without the fix.
