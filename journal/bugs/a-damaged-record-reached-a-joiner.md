# A record that was damaged on etcd's leader reached a joiner

**Found by** the developer who fixed [a-flipped-bit-in-one-etcd.md](a-flipped-bit-in-one-etcd.md), a model, by reading. Another showed it on three real nodes.

**How it showed.** A bit of a record was flipped on the leader, and another node restarted. It was sent the leader's database, and the damage had two copies of three. A takeover of that shard could not have replayed it.

**Cause.** Audits leave records out, as they can be large.

**Fix.** Before it promotes a learner, the leader reads its own records (`node/etcd/record_check.py`). If one fails its checksum, or their numbers do not run up to the shard's head, it asks the other voters for that page.
If none has the same, it steps aside and copies the log afresh. The check follows the transfer, so no flip can fall between the two.

**Cost.** One local read of the records in etcd for each join. With ledgers in use there are few.

**Options that lost.** Comparing every page with a second member reads twice as much, and a damaged follower would then bar the only joiner. Stepping aside on the leader's own word alone would, if that rule were ever wrong, erase every copy in turn.

**Test.** `tests/node/test_node_damaged_record.py`. Its trial on real nodes failed without the fix.
