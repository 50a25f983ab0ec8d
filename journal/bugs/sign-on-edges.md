# Sign-on refused some good sign-ins, and some proofs reached too far

**Found by** three testers, all models, with a scripted provider and with Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| Nobody could sign in if the ID token's header had an unknown field or over 512 bytes, or the provider published an odd key | The library's strict defaults | Unknown fields and unusable keys are ignored, as the RFCs ask |
| A double click ended on an error | The browser dropped the answer to the first click, which had spent the step | A page submits once a minute at most |
| A second tab ended the first one's sign-in | There was one cookie | There are three, and the oldest is replaced |
| An approval for one cross-signing key passed another | It was bound only to the action's words | From level 7, also to the keys, or to the email session |
| A session of the OAuth API was renewed at `/refresh` with the API off | That route took any token | It gives a soft logout |
| An OpenID token outlived a lock and a password reset | Only deactivation was checked | So is a lock, and from level 7 the device's session |

**Options that lost.** Letting a step work twice would let a replay sign in. A cookie for each sign-in would let another site fill the browser's headers.

**Cost.** A read for each check of an OpenID token. A browser without scripts can still submit twice.

**Tests.** In `tests/signon/test_single_sign_on.py` and `test_oauth.py`, and `test_an_openid_token_ends_with_its_session` in `tests/moderation/test_sanctions.py`.
