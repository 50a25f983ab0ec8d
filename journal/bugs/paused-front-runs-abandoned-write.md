# A paused node ran the writes whose clients had hung up

**Found by** an independent tester with its own record of requests, a model: `record/paused_front_runs_abandoned_write`.

**How it showed.** A client gave up on a paused node, repeated its write through another, and then wrote a newer value. When the node woke, a ban was lifted and a name and a topic went back.

**Cause.** [The guard](abandoned-write-undoes-newer.md) was asked only before a call was repeated. And the request and its close both waited in the kernel, where the loop reads the close a turn later.

**Fix.** The kernel is asked whether the client has hung up before a write begins, and before each call once the request is a second old.

[A later fix](abandoned-write-at-start.md) replaced that second with a rule.

**Cost.** One system call for each write.

**Option that lost.** Asking before every call. Handlers that make several would stop halfway whenever a phone hung up, with no fault at all.

**Not closed.** A pause can still fall between the check and the end of that turn of the loop. Such a write got no answer, and may apply late.

**Test.** `test_a_paused_front_runs_no_write_whose_client_has_hung_up` in `tests/cluster/test_given_up_calls.py`, seen to fail without the fix.
