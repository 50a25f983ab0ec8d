# Many claims of keys at once fill a shard worker's memory

**Found by** a tester, a model, on a running server. It is open, as `claims-take-memory`.

**How it showed.** A member gave 450 devices a fallback key of 4 kB each. Three hundred claims of them all at once raised the worker's peak by 437 MiB. One after another, they raised it by 11 MiB.

**Cause.** By reading, a claim is a write, so nothing weighs its answer before it runs, and a fallback key can be claimed without end.

**A wrong guess.** A write's reply is stored for its retry, so the copies seemed to lie in the shard. After 100 claims of 200 kB in turn, its tables held only 200 kB more.

**No fix was built.**

**Test.** `tests/known_bugs/limits/test_claims_at_once_take_memory.py`.
