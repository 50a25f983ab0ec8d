"""Reading Synapse's settings, database and files."""
