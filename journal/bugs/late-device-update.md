# A late copy of a device update brought a signed-out device back

**Found by** an independent federation tester, a model. It is what remained of [the paused sender](paused-sender-revives-device.md).

**How it showed.** A proxy held a transaction with a device's keys while the sender was replaced. The successor sent them again, and then the sign-out. When the held copy landed, Synapse listed the device again.

**Cause.** Each sender gave its transactions IDs of its own, so the copy looked new. Synapse believes any update whose `prev_id` it has seen, even if it has seen later ones.

**Fix.** No check by the sender can help, but the receiver's own can. An update of devices or cross-signing keys is now a transaction by itself, whose ID is the hash of the EDU. The EDU carries the time at which it was queued,
which dates the transaction and tells it from an equal update. So every sender, on either side of a move, makes the same bytes, and the receiver answers the late copy from memory.
If a newer device update has replaced it for a server that was away, that server finds a `prev_id` missing and fetches the list, after which it believes no older update.

**Cost.** One round trip to each server for each update, and one more for what is queued behind it. A server that returns gets one for each member whose keys changed, before its rooms' events: 1,000 members at 0.1 s take 100 s.
Updates that an earlier release queued are sent as before.

**Option that lost.** Having the receiver fetch the list after each sign-out or change of sender. [A fetch hides a last sign-out](last-sign-out-unannounced.md) from Synapse's clients.

**Test.** `tests/federation/test_late_copies_of_key_updates.py`, seen to fail without the fix. `tests/federation/test_late_update_on_synapse.py` is the case that showed it.

**Cross-signing keys.** Their update has no `prev_id`. If a newer one replaced it while its server was written off, the held copy was the only one, and was believed.
So a member's oldest eight now stay parked beside the newest, unless `shares.outbound` is crowded. They are the ones that a sender has tried, and the receiver then knows the copy for a repeat. That costs up to eight more round trips for each such member.
`test_a_server_that_was_away_gets_the_identities_that_may_land_late` was seen to fail without it, and the first case now passes on Synapse.

**Still open**, as `late-identity-update`: a late copy of one that was not kept. Keeping all would let one member fill the outbound share. `tests/known_bugs/federation/test_late_update_restores_identity.py` shows it.

**In 0.6.0** this gave way to [stored batches](../key-updates-in-batches.md), which closes what is called open here. The tests named above were rewritten with it.
