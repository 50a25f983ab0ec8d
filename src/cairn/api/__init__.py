"""HTTP in, calls out."""
