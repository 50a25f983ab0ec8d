# A bridge for one server put another out of the room

**Found by** an independent tester of the fix, a model: `bridge_evicts_bystander` and `bridge_tries_twenty_members`. No release had it.

**How it showed.** A Synapse that was never away fetched a bridge's spans. Its only member's join was void for a moment, and it left the room for good.

**Cause.** Each span was an extremity there until the next was stored. I had judged that moment harmless.

**Fix.** Lists go no further back than the last span, whose state changes nothing. Synapse takes that one's parents as outliers. A Cairn fetches them all, so it soft-fails an empty event on another state whose child is already waiting.

**What lost.** I first made the lower spans events that the auth rules reject, which are extremities nowhere. Synapse then kept the extremity behind them, and every story with a Synapse failed.

**What was left.** A Synapse that fetched the spans from the server that they were made for still took them all. Since 0.8.0 a bridge ends in ten spans that change nothing, which is all that it fetches.

A bridge also tried only our first twenty members as senders. It now tries our most powerful too, as does any merge.

**Tests.** `test_a_bridge_puts_no_other_server_out` in `tests/federation/test_twins_cut_and_uncut.py`, `test_another_servers_spans_change_no_state_even_for_a_moment` and `test_our_only_member_who_may_is_found_among_many`.
