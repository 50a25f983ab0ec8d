"""Cairn, a clustered Matrix homeserver that keeps to a disk budget and can move itself."""

import os

# Importing numpy would start a thread for each core, and each spins for a tenth of a second.
# Cairn does no linear algebra.
os.environ["OPENBLAS_NUM_THREADS"] = "1"
