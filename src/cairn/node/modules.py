"""Routes, operations, tables, jobs and settings register themselves when they are imported."""

import importlib
import pkgutil

PACKAGES = ("cluster", "accounts", "rooms", "federation", "services", "move", "monitoring", "api")


def import_everything() -> None:
    """Both kinds of worker import it all, since any layer may declare an operation on shards."""
    for name in PACKAGES:
        package = importlib.import_module(f"cairn.{name}")
        for module in pkgutil.walk_packages(package.__path__, f"cairn.{name}."):
            importlib.import_module(module.name)
