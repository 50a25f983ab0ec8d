# Owed redactions burst the budget

**Found by** a tester, a model: `owed_redactions_burst_budget`.

**How it showed.** One server of a room was down. A member sent two large messages before each of 200 redactions. The next cut took the disk to 183% of the budget, and another room lost its history.

**Cause.** A stock server takes an owed redaction only with two generations of its ancestors, so a cut keeps those. They went into the engine, and the test of whether a cut pays did not count them.

**Fix.** They are counted with the other bodies that senders choose (`pins.owed`). So from level 7 they are packed, and a cut for space that would mostly copy them is refused, which leaves their room to pay for them.

**What lost.** Weighing them like pins, at several times their length. Messages pack far better than that, so by my estimate a room with a dead server would have been refused its cuts at one redaction in a hundred messages. Keeping them redacted would make a Synapse show them empty for good.

**What was left** was `owed-redactions-freeze-room`. A tester of the fix, a model, had a room with a dead server frozen at one redaction in five events, and in short chat at one in thirteen (`dead_server_freezes_room`). Compressing each copy alone did not mend that. They are now weighed by what they pack to together, but they still count as the room's growth. Keeping them redacted once `shares.outbound` is full would move that cost to the absent server. There was no time to build that.

**The second fix.** Most redactions in a room with a dead server are of messages that came after it had gone. It can hold those only if a third server gave them to it, and then that server usually gives the redaction too. So a room keeps only the newest of these, up to what its copies may take of `shares.outbound`, and logs how many it gives up (`rooms/outbox/essentials.py`). That is under half of the least overdraft that freezes a room. They are still sent if their copies last. It needs level 7. `dead_server_freezes_room` now passes.

Keeping the ancestors redacted lost: in short chat a redacted event is nearly as large as a whole one, and local readers would be served it. Bounding all redactions lost too, as a server that holds the text would keep it for good. So redactions of older messages can still freeze a room, which is what `owed-redactions-freeze-room` now means.

The cost is that a server which was cut off only from us can miss the oldest of very many redactions, if no third server gives them to it. Each cut also compresses what it keeps once more.

**Tests.** `test_of_those_a_room_keeps_the_newest_that_fit_the_share`, and `test_what_an_absent_server_needs_for_our_redactions_bars_a_cut_only_if_it_is_whole`.

**Closed in 0.8.0** by the option that had lost. The two generations before an owed redaction are now skeletons, which no client is served, and whole copies stay only while `shares.outbound` has space. In short chat that saves little, but short chat never froze a room. The test is `test_from_level_8_each_keeps_two_generations_of_skeletons`.
