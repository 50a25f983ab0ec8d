# An empty admin secret opened the dashboard

**Found by** an independent tester of the operator's tools, a model: `operations/empty_admin_secret_opens_dashboard`.

**How it showed.** With `secrets/admin.secret` empty, the metrics answered to a token that anyone can compute.

**Cause.** The dashboard's token was derived from the secret, whatever that was.

**Fix.** An empty secret gives no token, and `cairn dashboard` says what to do. The admin API already refused an empty one.

**Cost.** None.

**Test.** `test_an_empty_admin_secret_gives_no_token_for_the_dashboard` in `tests/node/test_charter_damage.py`.
