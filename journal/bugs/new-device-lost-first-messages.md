# A new device with an old ID got a 200 for messages that were never stored

**Found by** a tester of clients, a model.

**How it showed.** A bot with a fixed device ID sent with transaction ID 0, logged out, signed in and did so again. The second message and the second to-device message never arrived.

**Cause.** A transaction was named by user and device ID, and a logout ended none.

**Fix.** A device that is made at level 7 has a random incarnation, which fronts get with its token and put into the name of each send, redaction and to-device message.
A refresh, or a sign-in to a device that still exists, keeps it. Older devices have none, so their transactions keep their names through the upgrade.

**Options that lost.** Deleting the transactions at logout: they are hashes on every room's shard. Naming them by the token: a retry across a refresh would be sent twice.

**Cost.** 17 bytes a device. It waits for level 7, since a front of 0.6.0 would name the same transaction differently.

**Test.** `tests/accounts/test_reused_device_ids.py`. Messages that were dropped cannot be recovered.
