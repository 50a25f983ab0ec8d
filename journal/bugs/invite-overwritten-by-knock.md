# An invite was overwritten by the knock that it answered

**Found by** an independent clients tester, a model: `clients/invite_overwritten_by_knock`.

**How it showed.** A door bot's invite arrived before the answer to `send_knock`, and the room stayed under `knock`.

**Cause.** A handshake's result replaced any row but a join.

**Fix.** It replaces only the row that it began from, or one that its event cites. The same holds for its twins, a decline and a decline that no server takes. It costs nothing.

**Not fixed, and seen only by reading.** A refusal that overtakes the answer to `send_knock` is dropped, and a repeated old invite replaces a later leave.

**Test.** `test_a_handshake_keeps_an_invite_that_came_meanwhile` in `tests/federation/test_crossed_handshakes.py`.
