"""Compaction's failures that only appear at scale, each as a script against running servers."""
