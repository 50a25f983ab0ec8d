"""Moving the whole server to another cluster while it runs: copy, verify, cut over."""
