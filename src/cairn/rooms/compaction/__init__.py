"""Cutting history off behind signed checkpoints, and checking what is left."""
