"""The logs: embedded for one node, etcd for a cluster."""
