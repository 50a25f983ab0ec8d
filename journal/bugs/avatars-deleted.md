# Expiry deleted avatars that were in use

**Found by** independent testers, all models: `known/k14_room_avatar_deleted`, `move/member_avatar_deleted`.

**How it showed.** `media.max_age` and `cairn budget free` deleted a room's avatar, and a member's if another account had uploaded it.

**Cause.** Only the uploader's own profile was consulted.

**Fix.** Profiles, rooms and local members' events post a mark to the upload's shard, and withdraw it. Before its first deletion, a shard has every shard mark what it had from older versions.

**Cost.** Two tables, with two rows for each use, and a message for each join with an avatar. A member can keep any of their uploads by showing it, within their quota; an admin can still delete it by name.

**What lost.** Asking every shard at each sweep needs no table, but reads every member event for each shard. A redacted avatar stays marked until its state is replaced.

**Test.** `tests/accounts/test_avatars_stay.py`.
