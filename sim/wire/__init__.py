"""HTTP/1.1 over httptools, lean enough that the load generator is not what gets measured."""
