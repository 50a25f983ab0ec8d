# An expired account's phone got messages again after a move from Synapse

**Found by** an independent tester of moves from Synapse, a model: `expired_account_pushed_again`.

**How it showed.** The account's token was refused, but its push gateway got each new message with its text.

**Cause.** A sanction replaced a device's tokens and kept the device, so its pusher ran.

**Fix.** Such an account's pushers are not copied, and an expiry during the copy has them copied again. Migration 130 drops them where 0.6.0 copied them, going by the rows that it held unused. The loss `sanctions` now also counts accounts that were yet to expire, which nothing had named.

**Cost.** The held rows do not say whether expiry was turned on. So the migration may also drop the pusher of a member with no password, a stale end date, and two tokens on one device. Their client has to set it again.

**Test.** `test_a_sanctioned_account_is_pushed_nothing` in `tests/importing/test_nobody_gains_access.py`, which failed without the fix. The migration has `tests/importing/test_upgrade_after_moving_in.py`.
