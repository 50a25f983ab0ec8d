# An update that was skipped for a lagging server hid a later sign-out

**Found by** an independent tester of [the fix for starved messages](key-updates-starve-messages.md), a model. It came with that fix, and was never released.

**How it showed.** Synapse took 8 s over a transaction, so one of a member's two updates was skipped. She signed out everywhere while the other was on its way. Synapse's clients were never told, and kept her devices.

**Cause.** A skip breaks the chain of `prev_id`, so Synapse fetches the list, and [tells nobody if it is empty](last-sign-out-unannounced.md). The guard against that saw only the sign-outs that were already queued.

**Fix.** No update is skipped for a server that is present.

**Cost.** The queue grows while updates come faster than round trips, and messages wait behind it (`key-update-backlog`). That is a delay, where the skip left clients with wrong devices.

**Option that lost.** Skipping only among one device's updates needs a new `prev_id` in the one that is sent. Two senders would then make different transactions of it, and [a late copy](late-device-update.md) would look new.

**Test.** The last in `tests/federation/test_late_copies_of_key_updates.py`, seen to fail without the fix. It replaces one that required the skip.

**In 0.6.0** this gave way to [stored batches](../key-updates-in-batches.md), which closes what is called open here. The tests named above were rewritten with it.
