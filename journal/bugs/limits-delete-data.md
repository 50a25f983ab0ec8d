# Limits deleted the oldest device, key backup or filter

**Found by** an independent tester, a model: `known/k14_limits_delete_data`.

**How it showed.** A 21st backup, a 101st filter and a 501st device each got a 200. Room keys, a filter in use and a device's waiting messages were gone.

**Cause.** Each limit made room by deleting.

**Fix.** Each refuses, and says what to do. Clients cannot delete filters, so those are bounded by bytes alone.

**Cost.** A program that signs in afresh at each start and never signs out is refused at 500 devices, until it reuses an ID or an admin removes some. An account that fills its 512 KiB can store no new filter.

**Tests replaced.** Two tests asserted the deletions of a device and of filters. They now assert the same bounds, the refusal, and that everything stays.

**Test.** `tests/accounts/test_account_retention.py`.
