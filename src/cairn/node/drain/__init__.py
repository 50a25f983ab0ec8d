"""Moving a node's work and clients to the others, so that it can be stopped unnoticed."""
