# A restored server published only 16 of the keys that it had lost

**Found by** an independent tester of operations, a model.

**How it showed.** After a restore that lost many rotations, a Cairn that joined through Synapse had 26 of 58 state events.

**Cause.** The restored server verified every lost key, but published the first 16. A twin: Cairn kept 128 key IDs of another server, and each rotation makes two.

**Fix.** It publishes 256 lost keys, and keeps 1,024 IDs of each other server. Some bound must stay, as other servers limit the size of a key document: Cairn's 256 KiB hold about 900 rotations.

**Cost.** A larger row and document, only for a server with that many keys. A stranger's keys still count against its share. The checked list is cached, since anyone can ask for it.

**Test.** `tests/backup/test_many_lost_keys.py`, which failed without the fix. On real servers with 20 lost rotations, a Cairn that joined through Synapse had all 28 state events.
