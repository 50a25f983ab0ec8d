# A former moderator could erase anyone's new messages

**Found by** independent testers of access and of rooms, both models: `access/demoted_moderator_redacts`, `access/powerless_redaction_reaches_clients`,
`rooms/banned_moderator_redacts_past_horizon`, `rooms/banned_moderator_redacts_through_gap` and `rooms/remote_redaction_past_horizon_withheld`.

**How it showed.** A demoted remote user cited the old power levels and redacted new messages. A banned one did so with a redaction that passed for expired history, or
that a reader's scrollback fetched. Before version 11, a powerless redaction reached clients if its target was only in `content`. And past the anchor horizon,
a remote member's redaction of their own message reached no device.

**Cause.** The power was read from the cited auth events alone, which the sender chooses, and the auth rules accept any member's redaction. Whether to show one was
decided by a second, different rule, which could not tell whose an expired message was.

**Fix.** `rooms/write/redactions.py` has one verdict, for applying and for showing.

| The redaction | Reaches other servers' events if its sender has the power |
|---|---|
| Any | In the levels that it cites, and in the state before it |
| And, if it was sent to us | In the room's state when it arrives, without being kicked or banned |
| Or, if it was fetched or passes for expired | The same, or in the state before its target, or the target was fetched into the same gap |

A redaction with no target in its version's place is withheld. Before a plain member's redaction of a forgotten message is judged, the front asks the room's servers for that message
(`federation/fetch/front/forgotten_senders.py`), which shows whose it is.

**Cost.** A true redaction that arrives after its sender's demotion is not applied. Nor is a fetched one by someone who gained the power after the target was sent, and has lost it
since. A transaction with a remote redaction makes one more call to the shard, and waits up to 5 s if the target is forgotten. If no server gives it by then, the redaction is withheld.
Through a gap, a former moderator still reaches what was sent while they had the power. Text that was erased cannot be restored.

**Twins.** Redactions that wait for their target carry the same verdict. A powerless redaction of an event that was already redacted was shown, and is now withheld.
An event that was only moved into a gap does not count as fetched: in versions 1 and 2 a withheld parent can be written later, and cite today's messages.

**Options that lost.** The state before the redaction alone leaves a fork from before the demotion. The current state alone undoes every old redaction by a former moderator.

**Tests.** `tests/rooms/test_room_redaction_rights.py`, and `test_so_can_a_remote_member` in `tests/federation/test_past_the_horizon.py`.
