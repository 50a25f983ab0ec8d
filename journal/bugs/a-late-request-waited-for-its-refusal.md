# A late request waited for its refusal

**Found by** a tester, a model. Under overload, 429s came up to 63 s after the request, where the manual said 20 s.

**Cause.** A front refused a late request only when its turn came, and senders take turns. A log inside the front showed that a 429 followed the end of that wait within a second.

**Wrong guesses.** That the 63 s were three tries of 20 s. And that a send's waits at the front, for the budget and at its worker had added up. They can, by reading, but did not here.
A first run showed nothing, as its load generator was starved.

**Fix.** Once a second the lanes are searched for requests that would only be refused. Those are refused out of turn, within the time that a turn of the loop allows. Syncs and other servers' requests keep their places.

Three nodes on one core of an overloaded machine were offered twice their capacity for a minute, by clients that try once. One run each:

| | Latest 429, at the front | 429s after over 25 s | Most open requests |
|---|---|---|---|
| Before | 72 s | 5,922 of 8,879 | 9,977 |
| Now | 21 s | None | 5,497 |

**Options that lost,** both reasoned. A timer for each request costs every request something. Answering from the server's sweep would close the connection, so each refusal would cost a handshake.

The second run took 120 s to recover instead of 40 s, but other tests were started on its core as its backlog ended.

**Cost.** One pass a second over the waiting requests, only while some wait. It was not measured.

**Test.** `test_one_that_is_too_late_is_refused_without_waiting_for_its_turn` in `tests/node/test_http_admission.py`.
