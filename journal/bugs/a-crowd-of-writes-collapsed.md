# Under a crowd of writes that retried, none was answered

**Found by** a developer, a model, who offered each kind of request in turn to one node on one core. 10,000 clients each gave up after 30 s, and tried again 2 s later.

**How it showed.** Messages, display names, joins and sliding syncs went on. `/createRoom` fell from 155 answers a second to none after 40 s, and stayed there until 15 s after the crowd had left. The worker was busy all that time with rooms that nobody would hear of.
`/sendToDevice` fell from about 300 to none. No request got a 429, and a bystander's message waited 21 s.

**Cause.** A worker's queue held only the operations on a list. Every other write began at once, and each of its steps then waited behind all the others' steps. Once the sum passed the clients' patience, all work was wasted, and their retries kept it so.

**Fix.** Every call of a member's write is queued until the request has written, whatever its operation. That is the point up to which a hang-up may stop it, so a refusal is as safe. Later steps pass the queue.
A request that still waits 20 s after it came gets a 429, at the front or at any of those steps. Its ticket carries the time so far, in a field that 0.6.0 passes over. A call that is sent again may have run, so it is never refused for its wait.

| `/createRoom`, one run each on a busy machine | Answers a second with 100 clients | With 10,000, after 30 s | In the worst 5 s |
|---|---|---|---|
| Before | 155 | 4 | 0 |
| Only the first command queued, with room for 4,096 blocked calls | 150 | 63 | 0 |
| Every call until the first write, 256 blocked, and none beside 128 half-done operations | 237 | 138 | 66 |
| Rooms take turns instead of members, and late calls are swept out | 148 | 19 | 0 |
| First steps wait for later ones | 178 | 110 | 39 |
| Without the rule about half-done operations | 167 | 108 | 39 |
| A line of first steps keeps one place | 136 | 56 | 0 |
| A request's waits are added up: as built | 151 | 142 | 73 |

**Wrong guesses.** I took the first command for the costly one. It is cheap, so a thousand requests got past it and piled up at the third step. Then the queue formed at the second step, where a request had already cost the front a signature and most of its client's patience. With 20 s allowed at each step, thousands timed out there.

Two of my rules could starve honest writes. Enough long reads would have kept 128 operations half done, and that rule gained nothing, so it is gone. And a steady crowd of second steps kept every first step on its shard waiting.

**Options that lost,** both reasoned. A limit on open requests at the front would fill with those for one dead shard or one silent server. Lending their places after a while is what once let first syncs collapse.

**What stays.** In the last run about 350 requests timed out, against 10,000 answers and 25,000 refusals. A bystander's message waited up to 6 s, and the rate was back 10 s after the crowd left.
A to-device request for several shards needs a turn at each, and one refusal wastes the others' work. One row before the last, its rate varied from 20 to 260 a second, against 250 with no crowd. That is open as `split-writes-waste-work`. Sending the refused part again as a later step was not tried: an idle shard would then let any amount of work into a busy one.
Requests from people who are not signed in, and calls of over 32 KiB, are bounded only at the front.

**Tests.** `tests/cluster/test_crowds_of_writes.py`, and `test_a_request_whose_turn_comes_too_late_is_refused` in `tests/node/test_http_admission.py`.
