# Many claims of keys at once fill a shard worker's memory

**Found by** a tester, a model, on a running server.

**How it showed.** A member gave 450 devices a fallback key of 4 kB each. Three hundred claims of them all at once raised the worker's peak by 437 MiB. One after another, they raised it by 11 MiB.

**Cause.** By reading, a claim is a write, so nothing weighs its answer before it runs, and a fallback key can be claimed without end.

**A wrong guess.** A write's reply is stored for its retry, so the copies seemed to lie in the shard. After 100 claims of 200 kB in turn, its tables held only 200 kB more.

**Fix.** A front has at most four claims of over 16 devices under way on one shard, and two for one party. The same 300 claims now raise the peak by 16 MiB. The places are by shard, so that one in a failover holds up no other's claims.

**Also here.** A claim was refused whole if it named over 500 devices of one user, whom a move from Synapse can bring in. Such a claim now takes several calls.

**Test.** `tests/accounts/test_wide_claims.py`.
