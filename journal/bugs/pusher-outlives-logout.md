# A pusher that was set during its logout stayed

**Found by** an independent tester, a model: `record/pusher_outlives_logout`.

**How it showed.** 10 of 12 such pushers stayed, and their gateway got the text of later messages.

**Cause.** `add_pusher` did not check that the device still existed.

**Fix.** It does, and a refusal gives the push key back. A job drops the pushers that were left earlier.

**Cost.** A daily pass over the pushers.

**Twins.** A password change now checks its own device likewise.

**Test.** `tests/accounts/test_signed_out_is_signed_out.py`.
