# A link that a firewall rejected got no detour

**Found by** an independent tester of the core, a model.

**How it showed.** One node rejected another's connections with a reset. Requests through the second for the first one's shards timed out for as long as the rule lasted. Dropping the same packets cost 5 s.

**Cause.** The dialer took a refusal as proof that nothing listens, and tried no third node.

**Fix.** A refusal is still reported at once. If the worker is in the view two seconds later, the dialer tries again in the background, directly and then through a third node, and the callers' retries find that connection.
The tester's sends then took 2 to 3 s.

**Cost.** While a worker that is in the view refuses, each of its callers makes one attempt every two seconds.

**Option that lost.** A detour at the first refusal. The failure detector waits only 50 ms for a refusal, so every failover after a kill would be slower, and its heirs would pay for the handshakes.

**Test.** `test_calls_go_round_a_firewall_that_refuses_them` in `tests/cluster/test_broken_links.py`.
