# A server with a private name took forged state by default

**Found by** a model that checked the manual's limits against the code.

**How it showed.** A server named by an address joined a room with default settings. The host had made up the key of a server that was gone, and a topic in its name. Cairn showed the topic.

**Cause.** A room's word for a key was taken whenever there was no notary. A private name has none by default, so its operator ran that risk without choosing it.

**Fix.** That word is taken only with `federation.notaries = []`. Otherwise such events stay unverified, and the room fails safe or cannot be joined.
Giving private names `matrix.org` as well lost: it knows no private server's keys, and would be told their names.

**Cost.** A private server that joins rooms with vanished servers needs that setting, or a notary. Keys that were taken before stay, as nothing tells a forged one from a true one.

**Test.** `tests/federation/test_keys_of_a_private_name.py`, which failed without the fix. The `cairn` and `start_cairn` fixtures and the check of promises now name the setting on which they relied.
