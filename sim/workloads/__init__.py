"""The `everyday` and `bulk` workloads: a world, traffic over it, and a check of every answer."""
