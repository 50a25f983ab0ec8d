# Redacted text stayed in etcd's files

**Found by** the project's own reasoning, known as K52, and shown by an independent tester, a model: `known/k52_redacted_text_stays_in_etcd`.

**How it showed.** A message that passed through etcd, as they do just after a backup, could be read from every node's write-ahead file long after its redaction.

**Cause.** Such a file goes only when it is full, and the database's free pages only when it is wasteful. Nothing bounded either in time.

**Fix.** When the date changes, each member commits filler until its old files are gone, then compacts and defragments (`node/etcd/wiping.py`). The filler's guard never holds, so it does not reach the database.
All go by the same date, because a joiner is sent another member's old bytes.

**Cost.** Each day, up to about 64 MB of commits over some seconds, and one defragmentation on each member. One small file.

**Lost.** Encrypting records with a key for each period needs a second store as durable as the log.

**Test.** `tests/node/test_node_log_wiping.py`.
