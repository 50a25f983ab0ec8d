"""A cluster's nodes, directories, certificates and health."""
