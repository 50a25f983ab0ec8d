# After a rotation, a resent mail could not finish its reset

**Found by** an independent tester, a model: `resent_mail_cannot_finish`.

**Cause.** The resend renewed the old ticket, whose session ID was sealed with the old key. A session that was renewed for over a day ended in the same way.

**Fix.** A ticket whose session no longer opens is dropped, and the resend begins a new one.

**Test.** `tests/signon/test_email.py`, the last.
