# A rejoin that overtook its leave hid a new device

**Found by** a tester, a model, with matrix-js-sdk and a Synapse, while a node was paused.

**How it showed.** A remote user left, signed in on a new device and joined again. Our members never learned of that device, so it got no room keys.

**Cause.** The join came before the leave, so our state went from one join to another, which announced nothing. The Synapse had sent no update, since its user shared no room with us at the time.

**Fix.** Every new join of a remote user announces their devices.

**Lost option.** The join's auth events do not show the leave, since its template is ours.

**Cost.** A remote user's change of name makes members of their encrypted or small rooms ask for that user's keys.

**Test.** `tests/federation/test_devices_after_a_rejoin.py`, seen to fail.
