# Repeating a raise of the budget cut history

`review/repeated_raise_cuts`, found by an independent tester of these fixes, a model. The first fix missed it.

**How it showed.** `cairn budget set 86MB`, run twice on a restored server, dropped a quarter of its messages.

**Cause.** The same size meant "set the shares aside".

**Fix.** That now takes `--yes`, or `set_aside` in the request.

**Test.** `test_raising_the_budget_sets_nothing_aside_that_does_not_fit` in `tests/budget/test_no_unasked_cuts.py`.
