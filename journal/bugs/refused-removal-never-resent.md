# A refused ban was never sent again

`review/refused_removal_never_resent`, found by an independent tester of these fixes, a model. It came with [another fix](one-edu-blocks-a-peer.md), and was never released.

**How it showed.** The ban of a peer's last user in a room stepped aside, and that user stayed joined there.

**Cause.** Only the room was noted. A catch-up sends a removal only if the room has a debt, and sends no tips to a server that has left.

**Fix.** Stepping aside records the debt, a catch-up leaves it while the event is refused, and giving up settles it.

**Test.** `test_a_refused_event_stays_a_debt_until_it_is_given_up` in `tests/federation/test_refused_items.py`.
