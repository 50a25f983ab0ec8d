# After an abort, requests at the standby got no answer

**Found by** an independent tester of the operator's tools, a model: `abort_strands_standby_traffic`.

**How it showed.** DNS already led to the standby, as the manual allows. After `cairn move abort`, each request there waited 50 s and got a 429.

**Cause.** The abort closed the old cluster's whole gateway, and with it the tunnel through which the standby forwards.

**Fix.** After an abort the gateway keeps the tunnel, and declines everything else, until a move to another cluster starts (`move/usher.py`).

**Cost.** The port stays open to that standby's secret, which can still name a client's address, and so evade limits that go by address. It gives no data and no handover.
Requests that are in the tunnel at the abort are cut once, as before.

**Test.** `tests/move/test_standby_after_an_abort.py`. `test_move_refusals.py` still shows that the log cannot be read.
