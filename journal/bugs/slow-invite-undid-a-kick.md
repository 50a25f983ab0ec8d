# A slow invite undid a later kick

**Found by** an independent tester of fixes, a model: `failed_invite_undoes_kick`.

**How it showed.** An invite hung at the other server's proxy. The user was invited again, joined, and was kicked. When the first request ended, they were invited once more, and joined the private room.

**Cause.** An invite is built before its handshake, so it lands on a fork. Resolution applies the kick first, as a power event, and then the invite. That held for an invite that succeeded late, and for a while [for one that failed](invites-went-stale.md#tried-and-undone).

**Fix.** A failed invite never enters the room. A signed one is refused if someone else has removed or unbanned its user since it was built (`complete_invite` in `services/membership/shard/admission.py`). The room's own rules already refuse it after a ban or a join.

A second tester of fixes, a model, found that a knock after the kick hid it (`slow_invite_undoes_kick_after_knock`), as only the newest member event was read. Now the user's member events are followed back to the one that the invite cites. Over 100 of them also refuse it. A knock alone does not.

**Cost.** Such an invite gets a 403, and must be sent again.

**Test.** `test_a_slow_invite_does_not_undo_a_later_kick` in `tests/federation/test_invites_that_go_stale.py`. Both endings fail without the fix. So do the cases with a kick in the first test of `test_overtaken_handshakes.py`.
