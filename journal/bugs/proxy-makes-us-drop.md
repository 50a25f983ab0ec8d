# A peer's proxy made us drop to-device messages

`federation/k7_proxy_makes_us_drop` (K7), found by the project's own papers, and reproduced by an independent federation tester, a model.

**How it showed.** For 30 s a proxy answered 413 to all but empty transactions. Two or three of five acknowledged messages never arrived.

**Cause.** An empty transaction's 200 was taken for proof against the content, which was then dropped.

**Fix.** The probe is the size of an ordinary event, so such a proxy counts as the server's outage, and the order holds. Nothing is dropped for a refusal: it [steps aside](one-edu-blocks-a-peer.md).

**Test.** `test_a_proxy_that_takes_only_empty_transactions_is_the_one_at_fault` in `tests/federation/test_transmitting.py`.
