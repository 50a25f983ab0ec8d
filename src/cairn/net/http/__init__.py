"""HTTP/1.1 and its TLS, with no knowledge of routes or of the cluster."""
