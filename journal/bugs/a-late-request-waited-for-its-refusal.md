# A late request waited for its refusal

**Found by** a tester, a model. Under overload, 429s came up to 63 s after the request, where the manual said 20 s.

**Cause.** A front refused a late request only when its turn came, and senders take turns. A log inside the front showed that a 429 followed the end of that wait within a second.

**Wrong guesses.** That the 63 s were three tries of 20 s. And that a send's waits at the front, for the budget and at its worker had added up. They can, by reading, but did not here.
A first run showed nothing, as its load generator was starved.

**Fix.** Once a second the lanes are searched for requests that would only be refused. Those are refused out of turn, within the time that a turn of the loop allows. Syncs and other servers' requests keep their places.

Three nodes on one core of an overloaded machine were offered about twice their capacity for a minute, by clients that try once. Nothing was lost in any run.

| Run | Latest 429, at the front | Messages stored | Recovered after |
|---|---|---|---|
| Before | 72 s | 6,984 | 40 s |
| Now, later. Other tests were started on its core as its backlog ended, and it ran for longer | 21 s | 9,522 | 120 s |
| Now, at a lower rate that hardly overloaded it | 21 s | 8,145 | 10 s |
| Before, at 400 requests a second | 66 s | 6,435 | 30 s |
| Now, at the same rate and time, on another core | 22 s | 5,939 | 35 s |

Useful work under the excess was 20% higher in the first pair and 13% lower in the last, so these runs show neither a gain nor a loss.

**Options that lost,** both reasoned. A timer for each request costs every request something. Answering from the server's sweep would close the connection, so each refusal would cost a handshake.

**Cost.** One pass a second over the waiting requests, only while some wait. It was not measured.

**Test.** `test_one_that_is_too_late_is_refused_without_waiting_for_its_turn` in `tests/node/test_http_admission.py`.
