"""A whole run on several machines: the cluster, its load, its faults and one report."""
