# A kick that was never sent hid every later invite

**Found by** an independent tester of federation, a model: `missed_kick_swallows_new_invite`.

**How it showed.** A Synapse kicked our only member during an outage, restarted, and never sent the kick. Its new invite was signed and never shown. Her messages got a 200 and went nowhere.

**Cause.** The invite was left to our copy of the room, which had her joined. Synapse refused us its parents, and nothing drew a conclusion from that.

**Fix.** Such an invite or refusal starts a [roll call](../roll-calls.md). She leaves our copy, and is handed the invite.

**Test.** `test_a_kick_that_is_never_sent_takes_effect` in `tests/membership/test_roll_calls.py`, which was an expected failure.
