"""With this folder on `PYTHONPATH`, a node's workers also offer the operations in `filling.py`."""

import sys
from importlib import import_module
from pathlib import Path

from cairn.node import features


def load_features(real=features.load_features):
    real()
    import_module("tests.full_size.filling")


sys.path.append(str(Path(__file__).parents[3]))
features.load_features = load_features
