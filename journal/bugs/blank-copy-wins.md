# A copy without content, if it came first, blanked the event for good

**Found by** an independent federation tester, a model: `federation/blank_copy_wins`.

**How it showed.** A third server that might not see a message gave it to us redacted, and the true copy got a 200 as a repeat.
An outsider did the same on purpose with an altered copy, and so emptied a server ACL, which shut out every server.

**Cause.** The first body was always kept.

**Fix.** `rooms/unverified/blank_copies.py`. A copy whose hash matches replaces one whose hash does not, when it is pushed or comes with scrollback.
Caches and indexes follow, a redaction that had lost its target applies, and the next sync is `limited`. A body that we redacted is never given back.
A walk that is given a blank copy by a third server asks the sender's server first (`federation/fetch/front/true_copies.py`).
The inbox judges the true one of two copies. A blank state event that a third server pushes is refused, and an ACL's true copy is taken even from a server that the blank one shuts out.

**Cost.** Up to 2 s for a step of a walk that meets blank copies. A hash for each state event that a third server relays, and for each repeat that differs. A client that has synced a blank state event keeps it until it next reads that state.
Events that were blanked earlier are mended only if they come again.

**Test.** The last five in `tests/rooms/test_one_body_for_an_id.py`, and `tests/federation/test_true_copies.py`.
