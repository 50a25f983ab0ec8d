# A malformed push rule from Synapse broke its owner's unread counts

**Found by** a tester of moving in, a model, who saw only a 500 when such a member added a rule.

**How it showed.** Synapse stores conditions such as `["kind"]`. After the move, that member's unread counts were wrong, and each sync logged a traceback.

**Cause.** Cairn's readers of rules relied on the checks of its own API, which an import does not pass through.

**Fix.** Where rules are loaded, malformed conditions become one of an unknown kind, which matches nothing. A tweak whose name is no string is passed over. Mending them in the import lost, as it would not help a server that has already moved.

**Test.** `tests/importing/test_malformed_push_rules.py`, with a real Synapse. It failed without the fix.

**Other leads of that tester.** Backfilled messages did not count as unread in one try, with four of them before the join. The first sync with Synapse's token does lack `device_lists.left`, which was [fixed later](synapses-token-missed-departures.md).
