# A server that kept a join waiting blocked declines and other members' joins

**Found by** an independent tester of [the handshake machine](../one-row-for-handshakes.md), a model, with a proxy that held `send_join`.

**How it showed.**

- Another member's join through a healthy server had no answer after 60 s.
- The member's decline got a 429 for as long as the first request was held, which can be an hour. If a repeat was held, the decline had no answer after 70 s.
- While `make_join` was held, a leave got a 403, and the member was then joined.

**Cause.** The room's join lock was taken before the request, so the other server decided how long it was held. A leave had no bound of its own.

**Fix.** One join may await each server, and the first answer takes the lock. Any other answer is only a receipt, like that of a repeat. A leave waits 10 s, and then the retries take it over.
A join that a leave has ended gets a 409, because clients repeat a request after a 429.

| Option | Why it lost |
|---|---|
| Give a join up when another waits | Two honest joins of a large room would end each other. Reasoned |
| Race from the start | A crowd would fetch the whole room from every server that it names. Reasoned |

**Cost.** If an answer takes over 10 s, the room may be fetched from a second server, and the loser leaves a second join event. Sixty members joined at once through a Cairn and a Synapse that each took 25 s to answer: all got a 200 within 38 s, with 61 `send_join` requests.

**Not tried.** A server that answers, and then holds up the fetching of keys, keeps the lock until those requests time out.

**Test.** `tests/federation/test_held_joins.py`. `test_a_decline_does_not_overtake_a_join` demanded the 429. It still checks that no leave is sent beside the join, and now also that the room's server ends with the member out.

## A server that delays its keys

A join now fetches the keys for its answer before it takes the lock, so after 10 s others can pass it through another server. An answer can still hide keys from that first look, so waits under the lock end after 60 s in all, with a 502.
A deadline on the whole lock lost, as an honest room of any size must be joinable. The cost is one more pass over the answer's signatures, and a second fetch of the room if keys take over 10 s while another member names another server.

The round that asks about waiting invites now asks different servers side by side, 256 invites at a time, so mute servers time out together.
