# Nodes whose names had only IPv6 addresses never started

**Found by** an independent tester, a model: `cluster/names_with_only_ipv6_never_start`.

**How it showed.** Each waited for all three.

**Cause.** A node with a name listened on IPv4 alone.

**Fix.** It listens on both, as etcd already did.

**Options that lost.** Looking the name up at the start would depend on a resolver at boot.

**Cost.** The internal ports of such nodes now answer on IPv6, behind the same mutual TLS.

**Test.** `test_a_node_with_a_name_listens_on_ipv6_too` in `tests/node/test_as_operators_set_up.py`. It failed without the fix.
