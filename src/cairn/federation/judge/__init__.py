"""Giving a peer's event its verdict, whether it was pushed or fetched."""
