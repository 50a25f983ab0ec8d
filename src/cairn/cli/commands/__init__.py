"""One module for each subcommand of `cairn`."""
