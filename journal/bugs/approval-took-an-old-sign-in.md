# An approval by single sign-on took an old sign-in

**Found by** an independent tester, a model: `approval_takes_old_sign_in`.

**How it showed.** An ID token whose `auth_time` was a day old approved a deactivation.

**Cause.** Only `prompt=login` asked for a new sign-in, and the browser's user can remove it.

**Fix.** An approval also sends `max_age=0`, and `auth_time` must follow the start of the flow, less two minutes for clocks. The start is the date of the cookie's seal, so no format changes.

**Options that lost, and what stays.** Refusing every token without `auth_time` would leave members of a provider that never gives it unable to sign out a stolen device. That case is open as `undated-sign-in-approves`.

**Test.** `tests/signon/test_single_sign_on.py`, `test_an_open_browser_approves_nothing_without_a_new_sign_in`.
