# The upgrade dropped the pusher of an account that had not expired

**Found by** the developer of [the migration](an-expired-account-was-pushed-again.md), a model, by reading.

**How it showed.** A member with no password, an end date in the past and two tokens on one device lost that device's pusher.

**Cause.** The rows that 0.6.0 held do not say whether Synapse enforced end dates, or whether the date came after the move. A past date was taken for an expiry.

**Fix.** The date does not count if anything shows that the account outlived it: a sign-on link that the import did not bar, a device that was seen later, or a device that kept its token.
An account with none of those is stored exactly as an expired one is, and is treated as one, since a pusher can be set again and pushed text cannot be recalled.

**Test.** In `tests/importing/test_upgrade_after_moving_in.py`. Its three cases failed without the fix.
