# A syncing device lost acknowledged to-device messages

**Found by** a tester, a model, who reproduced a doubt from this journal.

**How it showed.** One server filled `shares.to_device` with messages for a device that synced every 10 s. A second server then sent to someone else, and nine of the first were dropped.

**Cause.** Once the lighter server had used the overdraft, it pushed out even what a syncing device was about to fetch.

**Fix.** It gets a 429 for the rest of that device's minute. Two more ways to take a syncing device for absent are closed: a read of an empty inbox now counts, and a shard's new owner gives a minute to every message that it inherits.

A tester then showed that the first server refilled the share faster than the second retried. So for a minute after such a refusal, the first may refill only half of what it held.

**An option that lost.** An overdraft for each server has no bound.

**Cost.** While a share is full of messages under a minute old for syncing devices, other servers' transactions with to-device messages wait too.

**Test.** `test_a_second_server_is_refused_at_no_cost_to_a_syncing_device` in `tests/accounts/test_full_to_device_share.py`.
