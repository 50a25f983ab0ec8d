"""A copy of the source that is made into a later release, as docs/developers/schema.md says.

At its newest level it has a new call, a new form of row and a new sealed index, none of which this
release can read. It leaves a mark whenever it uses one.
"""

import shutil
from pathlib import Path

import cairn
from cairn.cluster.levels import NEWEST_LEVEL

LEVEL, VERSION = NEWEST_LEVEL + 1, "99.0.0"
NEW_FORMS = {"call", "row", "migration", "sealed index"}

_ADDITIONS = {
    "cluster/levels.py": """
from pathlib import Path

OLDEST_LEVEL, NEWEST_LEVEL = NEWEST_LEVEL + SKIPPED, NEWEST_LEVEL + SKIPPED + 1

def mark(name):
    (Path(__file__).parents[2] / "marks" / name).touch()
""",
    "accounts/profiles.py": """
import msgspec
from cairn.cluster.levels import NEWEST_LEVEL, mark
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.migrating import migration

class _Profiles:
    old, table = PROFILES, PROFILES.table

    def get(self, shard, user_id):
        stored = self.table.get(shard, key_of(user_id))
        row = stored and msgspec.msgpack.decode(stored)
        return row["json"] if isinstance(row, dict) else row

    def put(self, shard, user_id, value):
        if level_of(shard) < NEWEST_LEVEL:
            return self.old.put(shard, user_id, value=value)
        mark("row")
        self.table.put(shard, key_of(user_id), msgspec.msgpack.encode({"json": value}))

PROFILES = _Profiles()

@migration(9999, level=NEWEST_LEVEL)
def convert_profiles(shard, progress):
    for key, _ in PROFILES.table.under(shard):
        [user_id] = parts_of(key, str)
        PROFILES.put(shard, user_id, value=PROFILES.get(shard, user_id))
    mark("migration")

@operation("accounts.read_profile_as_text")
def read_profile_as_text(shard: Shard, user_id: str) -> str:
    mark("call")
    return PROFILES.get(shard, user_id).decode()
""",
    "services/accounts/profiles.py": """
from cairn.accounts.profiles import read_profile_as_text
from cairn.cluster.levels import NEWEST_LEVEL

_old_profile_of = profile_of

async def profile_of(front, user_id, field=None):
    if front.cluster.view.level < NEWEST_LEVEL or field:
        return await _old_profile_of(front, user_id, field)
    return decode_object((await front.cluster.call(read_profile_as_text, user_id)).encode())
""",
    "cluster/sealed/index.py": """
_decode_old_index = decode_index

def decode_index(data):
    return _decode_old_index(data[1:] if data[0] == 99 else data)
""",
    "cluster/sealed/rewriting.py": """
import dataclasses
import functools
from cairn.cluster.levels import NEWEST_LEVEL, mark
from cairn.cluster.shard.level import level_of

_old_store = _store

def _pack_at(level, work):
    if (packed := work()) is None or level < NEWEST_LEVEL:
        mark("old sealed index")
        return packed
    mark("sealed index")
    blocks, index = packed.data[: packed.index_offset], packed.data[packed.index_offset :]
    return dataclasses.replace(packed, data=blocks + bytes([99]) + index)

def _store(tree, work, *more):
    return _old_store(tree, functools.partial(_pack_at, level_of(tree.shard), work), *more)
""",
    "cluster/sealed/upkeep.py": """
_old_limits_of = limits_of

def limits_of(shard):
    import dataclasses
    return dataclasses.replace(_old_limits_of(shard), hot_bytes=16 << 10)
""",
}


class NextRelease:
    def __init__(self, root, skipped=0):
        """With `skipped` releases between, it cannot run at any level of this one."""
        self._marks = root / "marks"
        self._marks.mkdir(parents=True)
        self.prefix = ["env", f"PYTHONPATH={root}"]
        shutil.copytree(Path(cairn.__file__).parent, root / "cairn")
        for name, addition in _ADDITIONS.items():
            with open(root / "cairn" / name, "a") as module:
                module.write(addition.replace("SKIPPED", str(skipped)))
        (info := root / f"cairn_homeserver-{VERSION}.dist-info").mkdir()
        (info / "METADATA").write_text(f"Name: cairn-homeserver\nVersion: {VERSION}\n")

    def marks(self):
        return {path.name for path in self._marks.iterdir()}
