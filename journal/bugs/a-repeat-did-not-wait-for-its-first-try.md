# A repeat was confirmed while its first try was still on its way

**Found by** an independent tester, a model: `pusher_set_again_vanishes`, `claimed_key_still_gets_old_pushes`, `freed_address_is_still_in_use` and `repeated_key_upload_is_unannounced`.

**How it showed.** A link between nodes was cut for seconds. A repeated request got a 200, and then a new pusher vanished, a phone got its last owner's messages, a freed address was in use, or room-mates had not heard of new keys.

**Cause.** The first try had posted to another shard. The repeat found nothing to change, and so waited for nothing.

**Fix.** Such a repeat waits for the posts under way: those to one shard if it knows which, and otherwise all. A push key is claimed only after its user's earlier release of it.

**Option that lost.** Making every command wait for the earlier posts of its user or room. A new owner does not know whose they are, so one dead shard would hold up every write.

**Test.** `tests/requests/test_repeats_wait_for_the_first_try.py`.
