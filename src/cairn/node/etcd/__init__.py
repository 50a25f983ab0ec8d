"""A node's member of etcd: when it may vote, and keeping it small."""
