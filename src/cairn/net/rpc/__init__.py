"""Calls and pushes between the processes of a cluster."""
