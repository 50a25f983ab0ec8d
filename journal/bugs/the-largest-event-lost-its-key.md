# The largest event lost its key in a restore

**Found by** a tester, a model, as what [the fix for long key IDs](long-key-ids-made-events-too-large.md) left over.

**How it showed.** A key that was newer than the backup signed one event, within 100 bytes of the largest size. After the restore a Cairn peer gave it back, and it stayed unverified.

**Cause.** We built events that had no room for the long ID of a key, and only that ID holds the key.

**Fix.** Every event that we build, and every restricted join that we authorise, must leave that room. The builder and the signer use one rule.

**A wrong guess.** This option had lost because stored events are signed with the newest key too. But a restore needs the key only for events that its backup lacks, and those are new.
The short ID stays for the stored ones, and so does asking peers for it, as an earlier release may have built an event since the backup.

**Option that lost.** Having a Cairn answer for other servers' keys would make every Cairn a notary, and would not help beside other software.

**Cost.** The largest event that a member can send is about 90 bytes smaller, and the largest member event about 600. A larger one gets a 413, at any level.

**Tests.** `tests/backup/test_the_largest_event_keeps_its_key.py`, which was the expected failure, `tests/federation/test_signing_the_largest_event.py`, and the last of `test_handshake_checks.py`.
