# One EDU stopped all that we sent to a server

`federation/one_edu_blocks_a_peer`, found by an independent federation tester, a model.

**How it showed.** A stock Synapse answered 500 to a to-device message that its handler could not read. No later message of any room reached it.

**Cause.** The part at fault was sought only after a 400 or 413. The EDU was parked, and headed every catch-up.

**Fix.** A repeated 400 or 413 starts the search at once, and any other refusal but those that mean "busy" does in a catch-up, so long as 4 KiB of padding is accepted. The part steps aside (`federation/send/shard/refusals.py`) and is handed back for sending at doubling intervals. For an event, its room is caught up again.

**Cost.** A table. An item that steps aside loses its place in the order. One that gets a 500 first holds its server up for `federation.patience` and one rest, 75 s by default. An item that is refused for 30 days is dropped, and logged. Each such refusal costs one more request.

**Option that lost.** Blaming an item only once other real content has passed: a hundred bad EDUs fill a transaction, and then nothing else is ever tried.

**Test.** `test_an_edu_that_gets_a_500_steps_aside_and_arrives_later` in `tests/federation/test_refused_items.py`.
