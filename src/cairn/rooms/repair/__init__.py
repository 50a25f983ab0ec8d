"""Finding rooms whose stored rows disagree, and repairing those that releases to 0.3.1 damaged."""
