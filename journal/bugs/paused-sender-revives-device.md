# A node that woke from a pause brought a signed-out device back

`federation/paused_sender_revives_device`, found by an independent federation tester, a model.

**How it showed.** It repeated an old device update after another node had delivered the sign-out. Synapse listed the device again, with its keys.

**Cause.** A retry's timer fired before the view that would have taken the lane away. Synapse had seen that update's `prev_id`, so it believed it.

**Fix.** A front that has not heard from its cluster for 3 s writes no transaction.

**Option that lost.** An empty `prev_id` in every update, which makes its receiver fetch the list. [It hid sign-outs](last-sign-out-unannounced.md), with no fault at all.

**What remains.** An update that a pause catches between the check and the write can still land late. [A later fix](late-device-update.md) makes that harmless.

**Test.** The last in `tests/federation/test_transmitting.py`.
