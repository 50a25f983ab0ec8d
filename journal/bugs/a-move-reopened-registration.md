# A move from Synapse revived dead registration tokens

**Found by** an independent tester of moves from Synapse, a model: `closed_registration_reopens`.

**How it showed.** Synapse's registration was closed. After the move, an old token made an account.

**Cause.** In Cairn a valid token is enough. Tokens were copied whatever else Synapse demanded.

**Fix.** They are copied as expired unless a token alone admitted on Synapse. Where Synapse also asked for an address, a captcha or an approval, that is the named loss `registration-tokens`. Dropping them lost, as an admin can renew an expired one.

**Cost.** No repair is possible for an earlier move: neither Synapse's settings nor a token's origin was stored. The changelog says to list the tokens.

**Test.** `test_a_token_that_was_not_enough_on_synapse_admits_nobody` in `tests/importing/test_nobody_gains_access.py`, which failed without the fix.
