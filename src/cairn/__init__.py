"""Cairn, a clustered Matrix homeserver that keeps to a disk budget and can move itself."""
