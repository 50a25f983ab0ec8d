# Room keys were dropped for what would have passed by itself

**Found by** an independent tester, a model: `delivered_messages_drop_keys` and `flood_to_syncing_device_drops_keys`.

**How it showed.** Five keys waited for an absent device. They were lost when another user of their server sent 8,000 messages that were each taken at once, or 2 MB to a device that had just synced.

**Cause.** A full share looked only at the messages that it might drop. The IDs of delivered messages went last, and a flood to a syncing device was not weighed, so the keys' sender was the heaviest.

**Fix.** A server's older IDs go first once they are a quarter of what it holds. Messages to syncing devices are weighed with the rest once they are a quarter. If they are the heaviest, the server is refused until they are taken. A weighing also lapses after ten seconds.

**Option that lost.** Always weighing them would refuse a server for every burst while its absent devices, each holding little, fill the share.

**Cost.** Such a flood can get its server a 429 for up to a minute at a time.

**Test.** The two that end in `no_key` in `tests/accounts/test_full_to_device_share.py`, seen to fail without the fix.

**The same tester** found that under a tiny share the IDs of a transaction's first part left no room for the rest, so it got a 429 again and again (`spent_share_blocks_server`). A server may now always have 64 KiB waiting, within the shard's one overdraft. `test_a_share_that_ids_fill_still_takes_a_whole_transaction` was seen to fail without that.

**A tester of this fix,** a model, found that a light server lost its IDs whenever another needed room, so a Cairn that restarted had its last seconds delivered twice (`full_share_repeats_messages`). The guess that a server repeats only its last transaction was wrong. IDs under five minutes old now go only from a server whose IDs are an eighth of all that the shard holds. The test is `test_a_full_share_makes_no_light_servers_repeat_come_twice`.
