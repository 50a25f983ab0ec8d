# An open poll got messages from after its logout

**Found by** independent testers, all models: `record/open_sync_outlives_logout`, `access/logged_out_poll_gets_message`.

**How it showed.** A sliding sync that waited while its device was removed got a message sent 5 s later.

**Cause.** The token was checked only before the wait.

**Fix.** Both syncs check the session again before they reply, on the front that the client reached.

**Cost.** While the user's shard fails over, a reply waits for it.

**Twins.** `/sync` leaked too when a new sign-in replaced the device's token. The poll stays parked until it has news or times out, and then gets the 401.

**Test.** `tests/accounts/test_signed_out_is_signed_out.py`.
