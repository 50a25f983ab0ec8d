# A node's death left a sign-out half done

**Found by** an independent tester, a model: `record/sign_out_half_done`.

**How it showed.** A node was killed during a password change or `/logout/all`. Up to 13 of 40 devices stayed signed in, and the repeat got a 401.

**Cause.** Devices were removed one to a step, and only the dead front's retry would have done the rest.

**Fix.** One step ends every token and pusher, and notes each device. Keys, inboxes and announcements follow, by the same call or by a job of the next owner. A sign-in clears the notes first, so a device ID that returns inherits nothing.

**Cost.** One table.

**Twins.** `/delete_devices` and the admin's calls share the code. All of it in one step was no option: each device's change goes to each of the user's rooms.

**Test.** `tests/accounts/test_signed_out_is_signed_out.py`.
