"""schema/current.txt is up to date, and can read all that any release has stored."""

import hashlib
import subprocess
import sys

import pytest

from cairn.cluster.levels import NEWEST_LEVEL, OLDEST_LEVEL
from tests.schema.entries import CURRENT, FOLDER, parse
from tests.schema.shapes import can_read
from tests.schema.waits_for_level import WAITS_FOR_LEVEL

RELEASED = dict(
    line.split()[::-1] for line in (FOLDER / "released.sha256").read_text().splitlines()
)

EXCUSED = {}
"""Released entries that are gone or changed, each with what now handles the data that was stored.

A table is never removed: its declaration moves to the migration that empties it.
"""

NEVER_STORED = ("call ", "hint ", "topic ", "version wire")
FEATURE_PACKAGES = "accounts api cluster federation migrations monitoring move rooms services"


def printed(*arguments):
    """By a new process, in which no test has declared or imported anything."""
    return subprocess.check_output([sys.executable, *arguments], cwd=FOLDER.parent, text=True)


def test_the_pinned_schema_is_that_of_the_code():
    lines = printed("-m", "tests.schema.entries").splitlines()
    assert lines == CURRENT.read_text().splitlines(), "Run scripts/pin-schema"


def test_no_released_schema_has_changed():
    files = (FOLDER / "released").iterdir()
    assert {file.name: hashlib.sha256(file.read_bytes()).hexdigest() for file in files} == RELEASED


@pytest.mark.parametrize("name", RELEASED)
def test_all_that_a_release_stored_can_still_be_read(name):
    current = parse(CURRENT.read_text())
    broken = [
        f"{key}\n  was {shape}\n  is  {current.get(key, 'gone')}"
        for key, shape in parse((FOLDER / "released" / name).read_text()).items()
        if not key.startswith(NEVER_STORED) and key not in EXCUSED
        if key not in current or not can_read(current[key], shape)
    ]
    assert not broken, "\n".join(["Undo these, or migrate and list them in EXCUSED", *broken])


def test_every_frozen_level_at_which_this_release_runs_is_kept_exactly():
    current = parse(CURRENT.read_text())
    for level in range(OLDEST_LEVEL, NEWEST_LEVEL):
        frozen = parse((FOLDER / f"released/format-{level}.txt").read_text())
        changed = {key for key, _ in frozen.items() - current.items()}
        waiting = {key for later, keys in WAITS_FOR_LEVEL.items() if later > level for key in keys}
        assert not changed - waiting, f"A release of level {level} needs these"
    if (name := f"format-{NEWEST_LEVEL}.txt") in RELEASED:
        frozen = parse((FOLDER / "released" / name).read_text())
        assert current == frozen, "This level is frozen. Raise NEWEST_LEVEL"


def test_the_list_of_features_reaches_every_module():
    program = "import sys, cairn.node.features as f; f.load_features(); print(*sys.modules)"
    source = FOLDER.parent / "src"
    modules = {
        ".".join(file.relative_to(source).with_suffix("").parts)
        for package in FEATURE_PACKAGES.split()
        for file in (source / "cairn" / package).rglob("[!_]*.py")
    }
    assert not modules - set(printed("-c", program).split()), "List these in node/features.py"
