# Synapse's clients were not told of a member's last sign-out

**Found by** an independent tester of clients, a model: `clients/last_sign_out_unannounced`. It came with [another fix](paused-sender-revives-device.md), and was never released.

**How it showed.** A member signed out their last device that had keys. Clients on Synapse kept it, and went on sharing room keys with it.

**Cause.** Every update had an empty `prev_id`, so Synapse fetched the list. It tells its clients only of the devices that are in that list.

**Fix.** Updates cite their predecessor again. Only the first update after a restore has the list fetched.
By reading, that also spares Synapse a race of its own, in which an update that comes during a fetch is lost.

**Option that lost.** A fetch for each sign-out that leaves a device with keys. A second tester, a model, signed two devices out in a row, and Synapse's fetch for the first found the list empty already.

**Test.** The last in `tests/federation/test_order_of_keys.py`, seen to fail without the fix. It replaces one that required an empty `prev_id` of every update.
