"""Where each table of the settings file is declared.

Checking settings imports only the modules of the tables that are given, since loading every feature
takes most of a second. A test fails if this list lacks a section.
"""

import importlib

from cairn.cluster.settings import Section

MODULES = {
    "backup": "backup.waiting",
    "calls": "api.client.calls",
    "client": "services.signon.settings",
    "devices": "accounts.device_keys",
    "directory": "services.rooms.directory",
    "email": "services.signon.settings",
    "eviction": "node.settings",
    "failover": "cluster.worker",
    "federation": "federation.settings",
    "history": "rooms.compaction.settings",
    "http": "node.settings",
    "limits": "services.accounts.limits",
    "media": "accounts.media.settings",
    "oidc": "services.signon.settings",
    "presence": "rooms.ephemeral.presence",
    "processes": "node.settings",
    "push": "services.push.settings",
    "registration": "services.accounts.registration",
    "rooms": "services.rooms.settings",
    "sessions": "services.accounts.login",
    "shares": "cluster.shard.budget_classes",
    "start": "node.settings",
    "sync": "services.sync.pacer",
    "tls": "node.settings",
    "turn": "api.client.calls",
    "up": "node.settings",
}


def section_of(table: str) -> type[Section]:
    """Raises `KeyError` if there is no such table."""
    module = importlib.import_module(f"cairn.{MODULES[table]}").__name__
    (section,) = (
        each
        for each in Section.__subclasses__()
        if each.__module__ == module and each.table == table
    )
    return section


def known_sections() -> dict[str, type[Section]]:
    """By table. This imports most of Cairn."""
    return {table: section_of(table) for table in MODULES}
