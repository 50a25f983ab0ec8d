# A kick of our last member never showed, if we lacked its parent

**Found by** an independent clients tester, a model: `clients/kick_during_outage_leaves_ghost_room`.

**How it showed.** After an outage a stock Synapse caught us up with the kick alone. The member stayed joined, her messages got a 200, and a later invite was never shown.

**Cause.** An event left the inbox only on some server's word for its state, and no stock server gives that to one that the event has put out.

**Fix.** `federation/receive/shard/removals.py`. Once every server that was asked has refused, a kick or ban that our current state allows, and that with the waiting events leaves us no member, is judged on that state, behind a marked gap.
If its auth events cannot be had either, the member leaves.

**Cost.** The state at that one event is ours and not the peer's, until the gap closes. If several members were removed and only the last removal is sent, it still waits.

**Test.** `test_our_last_member_is_put_out_though_nobody_gives_the_parent` in `tests/federation/test_joining_again.py`.
