# The seventeenth invite was forgotten

**Found by** a second reader of the limits' proofs, a model: half of `handshakes-are-forgotten`.

**How it showed.** A late copy of an invite came after 16 later ones to the same room had ended. The member was shown it as new.

**Cause.** A membership's row lists only 16 past invites, and nothing else remembered one.

**Fix.** An ID that leaves the list moves to a table (`accounts/older_invites.py`). The server whose invite pushed it out pays, from the share that its invites use, and the row lasts as long as such an invite would. So a flood only gets its own server a 403 sooner. It needs level 7, and costs about 250 bytes for each invite past the sixteenth. IDs that were dropped already are on no disk.

**What is left.** A handshake is still given up after 30 days. I read how to keep it for as long as there is room, and did not build that. A member has at most one event with an unknown outcome in a room, and a local join waits for a decline that could void it. So a row whose server is dead bars that member from the room, and only its end lets them in again. Every path that meets such a row would have to give it up first.

**Tests.** `tests/federation/test_older_invites.py`.

## Age alone ends nothing

A handshake's row is now tried daily after 30 days. It goes only if the shard's rows take a ten-thousandth of the budget, or its sender's take half of their 1 MiB, past which new requests would soon be refused.
A row whose server is dead bars only what [it could void](a-second-server-settled-a-decline.md), and a new invite ends that.

The lifetimes of the shares `invites` and `strangers` likewise act only while the share is crowded. A hidden invite is asked about for as long as it is stored, which costs a request every half hour.

**Tests.** `tests/membership/test_nothing_ends_by_age.py`.
