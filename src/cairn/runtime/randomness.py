"""Chance for timing and choices, from one source that a simulation can seed. Not for secrets."""

from random import Random

chance = Random()
