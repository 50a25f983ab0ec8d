"""No cache in the server goes without a class of memory and a bound in bytes."""

import ast
import importlib
from pathlib import Path

import pytest

import cairn
from cairn.runtime.memory import CLASSES, MIB

SOURCE = Path(cairn.__file__).parent
UNCOUNTED = {"LRU", "OrderedDict", "lru_cache", "cache", "TTLCache", "LRUCache"}
ORIGINS = {"lru", "collections", "functools", "cachetools"}

BOUNDED_OTHERWISE = {
    "runtime/cache.py": "It is the mechanism.",
    "net/http/handshakes.py": "One entry for each connection, and one queue for each process.",
    "net/http/turns.py": "One entry for each connection.",
    "services/accounts/authenticator.py": "It evicts by the limit of its own class.",
    "services/sync/shelf.py": "Each session has a reservation.",
    "rooms/inbox/unsaved.py": "Each event has a reservation.",
    "rooms/ephemeral/receipts.py": "Writes that are waiting, which are flushed at a fixed count.",
    "cluster/shard/late_calls.py": "A fixed count of hashes. It must know when it last forgot one.",
    "protocol/signing.py": "A few thousand decoded keys, of under 500 bytes each.",
    "protocol/redaction.py": "One entry for each room version.",
    "cluster/subscriptions/topics.py": "One entry for each shard.",
    "rooms/store/auth_graph.py": "It lasts for one walk.",
    "federation/fetch/shard/stranding.py": "One entry, which lasts for one pass over a room.",
    "federation/resolv_conf.py": "One entry: the file as it was last read.",
    "rooms/resolution/lineage.py": "One entry for each pair of power levels in one conflict.",
    "api/admin/monitoring.py": "The dashboard's own files.",
    "storage/checked_sqlite.py": "One entry, so that an extension is loaded once.",
    "storage/vault/coding.py": "A few hundred entries of under 1 KiB, shared among threads.",
}


def uncounted_in(source):
    """Its names with which a cache could be made, and the methods of a class that is one."""
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.ImportFrom) and node.module in ORIGINS:
            yield from UNCOUNTED.intersection(alias.name for alias in node.names)
        elif isinstance(node, ast.Attribute) and getattr(node.value, "id", "") in ORIGINS:
            yield from UNCOUNTED & {node.attr}
        elif isinstance(node, ast.ClassDef) and node.name.endswith("Cache"):
            methods = {getattr(each, "name", "") for each in node.body}
            yield from methods & {"put", "add", "__setitem__"}


def test_every_cache_is_of_a_kind_that_counts_bytes():
    found = {
        str(file.relative_to(SOURCE))
        for file in SOURCE.rglob("*.py")
        if any(uncounted_in(file.read_text()))
    }
    assert found == set(BOUNDED_OTHERWISE), "Use cairn.runtime.cache"


@pytest.mark.parametrize(
    "source",
    [
        "from lru import LRU",
        "from functools import partial, lru_cache as remember",
        "import functools\n@functools.cache\ndef f(): ...",
        "class RoomCache:\n def put(self): ...",
    ],
)
def test_the_search_finds_a_planted_cache(source):
    assert any(uncounted_in(source))


def test_every_class_has_a_name_of_its_own_and_a_limit():
    found = [
        (node.args[0].value, file.relative_to(SOURCE.parent).with_suffix("").parts)
        for file in SOURCE.rglob("*.py")
        for node in ast.walk(ast.parse(file.read_text()))
        if isinstance(node, ast.Call) and getattr(node.func, "id", "") == "MemoryClass"
        if isinstance(node.args[0], ast.Constant)
    ]
    assert len(found) == len(dict(found)) > 30
    for name, module in found:
        importlib.import_module(".".join(module).removesuffix(".__init__"))
        assert 0 < CLASSES[name].owner_bytes <= CLASSES[name].limit_bytes <= 2048 * MIB
