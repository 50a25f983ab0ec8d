# A torn write-ahead file kept deleted text

**Found by** an independent tester, a model: `outside/torn_etcd_file_keeps_text`.

**Cause.** When etcd reopens a file that a power cut tore, it first copies it to `NAME.broken`, and never deletes that. The daily wipe knew only `*.wal` and the database.

**Fix.** Deleting `*.broken` would have left the next such file. Instead etcd [never reopens its files](../generations-of-the-log.md), and each start erases all of `log/etcd` but the two files that Cairn names. That also removes copies which 0.5.0 left.

**Test.** `tests/node/test_node_log_wiping.py` tears each node's file.
