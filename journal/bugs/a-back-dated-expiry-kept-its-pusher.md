# The upgrade left the pusher of an account that was expired with a past date

**Found by** a tester of upgrades, a model, with a real 0.6.0 and Synapse.

**How it showed.** An admin had expired an account by giving it yesterday's date. After 0.6.0's move and the upgrade, its phone still got private rooms' text.

**Cause.** A visit after the date was taken to show that Synapse did not enforce it.

**Fix.** A visit counts only if it also followed the move, and never if the move took the account's password away. The move's time is taken from the account's oldest row of membership.

**Cost.** A member with no password or sign-on link, and an end date that Synapse did not enforce, may lose a pusher unless they have been seen since the move.

**A wrong guess.** Reading the code, I believed that the upgrade also missed an erasure in the move's last pass, and wrote a migration for it. With a real 0.6.0 that erasure is mended already, so the migration was taken out.

**Test.** `test_a_back_dated_end_costs_the_pusher` in `tests/importing/test_upgrade_after_moving_in.py`.
