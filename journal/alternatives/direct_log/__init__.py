"""A trial: shard records in a quorum log of our own, with etcd only for ownership and manifests.

It is not safe to run. A node whose disk was erased or rolled back votes as if it were whole, the
set of nodes cannot change, and a seal does not stop commits, so it cannot be moved.
"""

import os

IS_ENABLED = os.environ.get("CAIRN_DIRECT_LOG") == "1"
