"""Moving a server in from Synapse. `synapse` reads its database, and `shard` stores the data."""
