"""Checking other servers' signatures, and state whose keys cannot be found."""
