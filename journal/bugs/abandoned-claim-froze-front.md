# One abandoned key claim froze a front

**Found by** a tester of overload, a model.

**How it showed.** A client claimed keys of 8,000 users and hung up. The front stopped answering, and grew to 4 GB in 18 s.

**Cause.** A claim makes a call for each user. As each came back, its task withdrew all the others again and waited on a new set of them all, which is quadratic.

**Fix.** In the guard, so that it covers every request with many calls: a call is withdrawn once, and a request's tasks share one wait.

**An option that lost.** One call for each shard would have mended only claims, and only at a new level.

**Cost.** None. **Test.** `tests/runtime/test_abandonment.py`.
