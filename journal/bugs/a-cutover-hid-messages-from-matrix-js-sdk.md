# A cutover hid messages from matrix-js-sdk

**Found by** an independent tester, a model: `reports/cutover_hides_messages_from_js_sdk`.

**How it showed.** After each cutover, the SDK at its default options never showed about 30 messages.

**Cause.** The old cluster held each `/sync` for 1 to 4 s while sends went through. The next timeline was then `limited` and held the device's own message, and
the SDK drops all before that.

**Fix.** Syncs are passed on at once, like everything else. The tests' client is back on the SDK's default options.

**Cost.** In the [measurements](../cutover-holds-and-relays.md) that chose the delay, the longest send was 0.4 to 0.5 s longer without it.

**What remains.** The SDK's own fault, which it has with Synapse too: a device that speaks before it has synced past a real gap, as after a restore. So the test
of a restore now has the client read a message before it speaks. Starting such a timeline after the device's message would leave a stuck echo in clients that
use the other ordering, as Element does. `tests/known_bugs/clients/test_js_sdk_hides_messages.py` shows it.

The SDK drops all before any event that it already holds, and holds its own message from the send's reply. So a server can only keep that message out of a `limited` timeline.
Ending the reply before it would break the promise that `timeout=0` shows every acknowledged write, and sending the whole gap would pass the filter's `limit` without bound. The fix belongs in the SDK.

**Test.** `tests/move/test_syncs_at_a_handover.py`.
