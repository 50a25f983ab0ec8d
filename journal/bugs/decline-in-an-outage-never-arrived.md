# A decline during an outage never arrived

**Found by** an independent tester of the core, a model: `decline_in_outage_never_delivered`.

**How it showed.** A member declined while the room's server was away for 3 s, and got a 200. The room listed them as invited for good. A second invite was taken for a repeat there, and never reached them.

**Cause.** When no server took the leave, it ended for the member alone, and nothing tried again.

**Fix.** After a passing failure, the same commit leaves an errand (`services/federation/leaving.py`). For a day it sends the leave that was sent before, or makes one. It stops once the member's row has changed, or the room's template no longer cites that invite.

**Cost.** Requests to a dead server every five minutes, for a day. A shard holds 64 such errands, and more are not tried. A new leave lacks the member's reason.

**Option that lost.** An error for the member. A dead server's invite could then never be dismissed.

**Test.** `test_a_decline_in_an_outage_arrives_after_it` in `tests/federation/test_overtaken_handshakes.py`, seen to fail without the fix.

**Still open**, under `crossed-handshakes`. An identical invite that is made before the decline arrives is a repeat to the room's server, which tells us nothing. The decline then ends it too. A tester of fixes, a model, showed that with Cairn and with Synapse. From here it cannot be told from a decline that is merely slow.

If another member of ours joins first, the room's state brings the invite back, and the errand stops. A local leave could then put out a member who has just accepted it, so none is made. She can decline again (`tests/known_bugs/federation/test_declined_invite_returns.py`).

## Since 0.6.0

The mechanism above and its expected failures gave way to [one row for each handshake](../one-row-for-handshakes.md), with tests in `tests/membership/`. A decline is kept for 30 days, with no cap of 64, and becomes a local leave if another member joins first. The repeated invite is inherent.
