# An invite that crossed our first join could not be answered

**Found by** an independent federation tester, a model: `federation/invite_crosses_first_join`.

**How it showed.** An invite came between another member's `make_join` and `send_join`. Accepting and declining both got a 403.

**Cause.** Only the user's shard had the invite. The room judged the answer by its imported state, which is older.

**Fix.** If the user has an invite or knock that the room lacks, a leave goes by handshake, and so does a join that the room refuses. The room is tried first, so that a made-up invite cannot keep anyone out of a public room.

**Cost.** One more call to the user's shard for each change of their own membership.

**Test.** `test_an_invite_that_crosses_our_first_join_can_be_answered` in `tests/federation/test_crossed_handshakes.py`.
