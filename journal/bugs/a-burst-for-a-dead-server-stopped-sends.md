# One member's burst for a dead server stopped everyone's sends

**Found by** a developer, a model, whose flood of every share left `outbound` at two and a half times its size.

**How it showed.** On a 30 MB server with its rate limits on, a member sent 124 to-device messages of 60 kB to a server that was gone. The share of 195 kB then held 7.5 MB, and a bystander's sends got a 429. Parked messages stay for 30 days.

**Cause.** The log took everything for its first ten full seconds, and the limits on parked messages apply only once a server is written off.

**Fix.** A member who adds over 64 KiB to a full log is held at once. One request may not exceed both the share and 512 KiB, which is more than clients send.

**Option that lost.** Holding every sender at once would stop all key sharing whenever one server is slow.

A large request is also refused if its sender is at their limit on any shard, as they could otherwise park one on each.

**Test.** `test_a_burst_for_a_server_that_is_gone_stops_at_the_share`. The first scene was run again on a real server.
