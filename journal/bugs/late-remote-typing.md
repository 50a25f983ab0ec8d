# An older notice of typing or presence took effect last

Two transactions that came through different nodes could reach the room's shard in either order. Each notice now carries its transaction's `origin_server_ts`, and the shard ignores one that is up to a minute older than the newest for that user and room.
Dating by our fronts' clocks lost: they would have to agree to a few milliseconds. The cost is one cache entry for each recent typist.
