"""Small modules in C, for measured hot spots. See docs/developers/native-modules.md."""

from pathlib import Path

__path__.append(str(Path(__file__).with_name("built")))
