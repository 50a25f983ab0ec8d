# One join made any number of a server's keys free

Found by a model that read the code for bytes without an owner. Reproduced on a shard, not on a running server.

**How it showed.** Each of 30 server names with one join stored as many keys as it liked, outside every share. The limit was 1,024 keys, with names of 255 bytes.

**Cause.** Keys left the strangers' share once a room knew their server, whatever their size. They were then floor that no room owned.

**Fix.** A row of over 1,500 bytes stays in that share, where `cairn budget owners` names its server. It still does not expire.

**Not repaired.** A large row that is already floor is charged only when it next changes.

**Test.** `test_a_join_makes_no_large_row_of_keys_free` in `tests/federation/test_strangers_keys.py`.
