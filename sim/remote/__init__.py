"""Scripted remote homeservers. Start with `sim.remote.federation.Federation`."""
