# A banned server read the room by repeating an old handshake

**Found by** an independent access tester, a model: `access/old_handshake_reads_room`.

**How it showed.** A repeated `send_knock` was answered with the current name and topic, and a repeated `send_join` with the current servers.

**Cause.** Any event that had once been accepted counted as a retry.

**Fix.** A repeated join is answered only while its user is joined, and a knock while they knock, are invited or are joined. A leave always is, as its answer tells nothing. It costs nothing.

**Test.** `test_an_old_handshake_is_answered_only_while_its_membership_stands` in `tests/federation/test_crossed_handshakes.py`.
