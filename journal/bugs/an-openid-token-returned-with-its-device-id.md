# An OpenID token worked again when its device's ID was reused

**Found by** a tester, a model.

**How it showed.** After a sign-out the token got a 401. After a sign-in with the same device ID it named the member again.

**Cause.** It was tied to the device's ID.

**Fix.** It is tied to that ID's incarnation.

**Test.** `test_an_openid_token_does_not_return_with_its_devices_id`.
