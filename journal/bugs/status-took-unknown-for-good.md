# `cairn status` took what it did not know for good news

The rest of K28, from the project's own papers and from a developer, a model.

| How it showed | Cause | Fix |
|---|---|---|
| Healthy, though no shard had said whether its rooms are damaged | Silence counted as no flaws | The command asks the shards itself for 10 s, and then says degraded, and why. The dashboard and `cairn_healthy` need at least one earlier answer |
| A dead node on another machine held 0 bytes | Only reports and local directories were counted | It counts at the size that the governor last recorded. That is now also recorded at its first reading, and when a node comes or goes |
| History was complete since a time in the future | A clock that ran ahead had stamped the last compacted event | The time is at most the present, which is also true. `cairn budget show` and the metric share it |

**Cost.** The command can take 10 s longer on a cluster whose shards are silent.

**Still open.** Damage that nothing has read cannot be known. The scrub reads 8 MiB/s on each node, and a status that read every fragment would be `cairn verify`.
`tests/known_bugs/storage/test_healthy_over_unread_damage.py` shows it.

**Test.** `tests/operations/test_status_over_unknowns.py`. All three failed without the fixes.
