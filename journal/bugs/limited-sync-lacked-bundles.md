# A limited sync from a front lacked bundled edits and threads

**Found by** an independent tester, a model: `clients/limited_sync_lacks_edits_and_threads`.

**How it showed.** The first event of a `limited` timeline had no `m.relations`.

**Cause.** A front holds each event as it was rendered on arrival.

**Fix.** A front already hears which events' bundles have changed, for `/messages`. If a `limited` timeline has one, the shard is asked.

**Options that lost, and what stays.** Pushing each new bundle to the fronts would not do, as it differs between readers.

**Test.** `tests/client/test_what_a_device_is_owed.py`, `test_a_limited_timeline_has_its_bundles`.
