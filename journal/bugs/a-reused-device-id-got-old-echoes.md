# A new device with an old ID got the old one's transaction IDs

**Found by** a tester, a model, as what [the fix for its sends](new-device-lost-first-messages.md) left over.

**Cause.** A room noted which device sent an event by the device's ID alone.

**Fix.** Rooms know a device by its ID and its incarnation, for sends and for every read. A parked sync of the old device is not reused.

**Option that lost.** Scrubbing the notes at a logout would have to reach every room, and every front's cache.

**Test.** `tests/accounts/test_echoes_of_a_reused_device_id.py`, with six ways of reading.
