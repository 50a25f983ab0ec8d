"""The part that runs on fronts."""
