"""Joins, knocks, declines and invites that need another server: the machine and its rows."""
