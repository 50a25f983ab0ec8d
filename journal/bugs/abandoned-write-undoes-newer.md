# A cut-off node kept trying a write whose client had hung up

`record/abandoned_write_undoes_newer`, found by an independent tester with its own record of requests, a model.

**How it showed.** A client gave up on a cut-off node, repeated its write through another, and then wrote a newer value. When the cut ended the old value was back.

**Cause.** A front repeats a call for 50 s, whether or not anybody waits.

**Fix.** A client's write stops repeating its calls once the client has hung up, unless one of its commands has been answered. From then on, stopping would leave work half done.
The copy that was already sent is dropped as in [the call that ran again](given-up-call-runs-again.md).

**Cost.** None measured. A client that vanishes without closing its connection cannot be noticed, and a write that got no answer may still apply.

**Option that lost.** Cancelling the handler: `/createRoom` and upgrades would stop halfway whenever a phone lost its signal.

**Test.** `test_a_write_whose_client_hung_up_is_given_up_unless_it_has_begun` in `tests/cluster/test_given_up_calls.py`.
