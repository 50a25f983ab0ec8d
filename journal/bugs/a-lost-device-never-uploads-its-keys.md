# A device that a restore lost never uploads its keys again

**Found by** a reviewer of the fixes to restores, a model, by reading, and reproduced with matrix-js-sdk. **Open.**

**How it shows.** A device that is newer than the backup gets its [soft logout](a-restore-signed-refreshing-clients-out.md), and signs in again with its ID and its keys.
It uploads one-time keys, but not its identity keys. Nobody can then send it a room key.

**Cause.** The SDK's crypto store notes that those keys are uploaded, and nothing in the protocol asks for them again.

**Why the server cannot mend it.** The keys are signed by the device, so they cannot be made up, and no request asks another server for its copy of our own users' keys.
The one lever is a hard logout, on which a client deletes its room keys: that was the earlier, worse bug. As it is, the member can still export them, and then sign in as a new device.
A device that is in the backup, and only refreshed its token since, is not affected.

**Test.** The expected failure is `tests/known_bugs/backup/test_lost_device_never_uploads_its_keys.py`.
