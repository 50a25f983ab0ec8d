# A new log was founded over missing mounts

**Found by** an independent storage tester, a model, by reading, and shown by another: `operations/missing_mounts_found_empty_server`.

**How it showed.** With every `nodes/` empty, the nodes founded an empty log and served under the old name and key. A real directory that was then put back would be erased as its node rejoined.

**Cause.** All the evidence that a cluster had run lay inside `nodes/`.

**Fix.** Each supervisor sets `has_run` in `cluster.json` once the log holds the roster. Such a node never helps to found a log, and a single node refuses to start. Both say what to do.

**Cost.** One field. An existing cluster gains it [as it is upgraded](an-upgrade-over-missing-mounts.md). Emptying `nodes/` no longer resets a server: create a new directory.

**Test.** `test_no_new_log_is_founded_when_every_mount_is_missing` in `tests/node/test_node_log_restarts.py`.
`test_a_member_stopped_as_it_made_its_files_does_not_bar_the_founding` stages a first start by erasing a cluster, so it now clears the field too.
