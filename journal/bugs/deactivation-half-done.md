# A node's death left a closed account signed in

**Found by** an independent tester, a model: `record/deactivation_half_done`.

**How it showed.** After a kill during a deactivation, most of 40 tokens still worked, and the account's data stayed.

**Cause.** The flag was committed first, and nothing durable called for the rest.

**Fix.** The first step ends the tokens and leaves a note, from which a job empties the account. A reactivation finishes that first. A daily pass closes the accounts that an older version left with devices.

**Cost.** One table, and that pass over the accounts.

**Twins.** Account data, filters, key backups, cross-signing keys and profile fields could be written by a request that the deactivation had overtaken. They are refused on the user's shard. An admin's change to a closed account's profile no longer lists it in the directory.

**Test.** `tests/accounts/test_signed_out_is_signed_out.py`.
