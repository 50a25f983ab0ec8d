# An upgrade ended a bulk redaction early

**Found by** an independent tester, a model: `upgrade_ends_bulk_redaction_early`.

**How it showed.** 0.6.0 began a job with a `limit`. After the upgrade it said `complete`, and 1,372 of 1,500 messages stayed.

**Cause.** 0.6.0 keeps no place in the timeline, and an empty place meant that the timeline was done.

**Fix.** A job with a limit that 0.6.0 has touched begins its room again. Redacted events count towards the limit, so it takes no more than was ordered.

**Test.** `tests/moderation/test_jobs_on_a_shard.py`, the last.
