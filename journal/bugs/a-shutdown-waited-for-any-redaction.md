# A shutdown waited for any bulk redaction on its shard

**Found by** a reader of [the design](../bulk-redaction.md), a model. Two tests then showed it.

**How it showed.** While a job for an unrelated user stood still, as it does above 95% of the disk, the room kept its members, aliases and listing.

**Cause.** The shutdown asked only whether some job had yet to pass the room's ID.

**Fix.** It asks in whose names jobs will redact in this room. Everyone else leaves at once, and the aliases and the listing go. Only those members wait.

**Option that lost.** Removing them too would make the ordered redactions fail for good.

**Tests.** `tests/moderation/test_jobs_on_a_shard.py`.
