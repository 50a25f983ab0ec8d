"""Chance for timing and choices, from one source that a simulation can seed. Not for secrets."""

import os
from random import Random

chance = Random()
os.register_at_fork(after_in_child=chance.seed)
