# Server ACLs full of wildcards stopped a front

`access/server_acls_stall_front`, found by an independent tester of access and abuse, a model.

**How it showed.** Five `/createRoom` requests with such ACLs held another member's send for 10 to 14 s.

**Cause.** Each pattern was compiled as a regular expression, on the front and again on the shard.

**Fix.** ACLs use [the matcher that compiles nothing](keyword-rules-stall-cluster.md). No ACL is capped, as another server's cannot be refused.

**Test.** `test_acls_full_of_wildcards_cost_little` in `tests/protocol/test_bounded_patterns.py`.
