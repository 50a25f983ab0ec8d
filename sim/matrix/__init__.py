"""The simulator's own reading of the Matrix formats, independent of the server's."""
