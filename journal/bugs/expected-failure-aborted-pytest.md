# An expected failure could abort the test run

**Found by** an independent tester of fixes, a model. It is a fault of the tests, not of the server.

**How it showed.** One loaded run of four ended with "AST constructor recursion depth mismatch" while pytest reported an expected failure.

**Cause,** inferred. Python 3.11.2's `ast.parse` is not re-entrant. A garbage collection inside it finalised a future, which logged a traceback and so called it again. A small model of just that gave the same error twice in two runs.

**Fix.** `tests/conftest.py` holds the collector off while a report is made. With that, the model's 300 expected failures passed twice.

**Test.** None in the suite, as the failure ends pytest itself.
