# A merge beside our join stopped the room

Found by an independent tester of clients and federation, a model, with two stock Synapses and no fault.

**How it showed.** Two messages crossed while our first member joined, and the join cited one of them. A third message merged the two. From then on the room acknowledged remote events and showed none, and the server asked its peers about 70 times a second.

**Cause.** The state after the join's parent is known from the join, so it is never fetched. But a waiting event was judged either with that state or with the fetched ones, never with both. So the merge lacked each parent in turn, and each turn opened a new hole with no backoff.

**Fix.** `judge` in `federation/fetch/shard/releasing.py` adds the join's state itself, for every caller.

**Test.** `tests/federation/test_merge_beside_our_join.py`.
