# A refused key update undid a newer one

`review/refused_key_update_undoes_newer`, found by an independent tester of these fixes, a model. It came with [another fix](one-edu-blocks-a-peer.md), and was never released.

**How it showed.** Synapse went back to a user's replaced master key.

**Cause.** The old update was sent again after its successor had passed, and such updates have no order of their own.

**Fix.** It is handed back only if the user's shard says that those keys are still current, and no newer update is parked.

**Test.** `test_an_update_of_keys_that_have_since_changed_is_not_sent_again` in `tests/federation/test_refused_items.py`.
