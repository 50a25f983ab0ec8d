"""schema/current.txt is up to date, and can read all that any release has stored."""

import hashlib
import subprocess
import sys

import pytest

from tests.schema.entries import CURRENT, FOLDER, parse
from tests.schema.shapes import can_read

RELEASED = {
    "format-5.txt": "43df031ddba57acd014923a0544ee5468b844c4a3f0f6a0e0e39eadbedf61030",
}

EXCUSED = {}
"""Released entries that are gone or changed, each with what now handles the data that was stored.

A table is never removed: its declaration moves to the migration that empties it.
"""

NEVER_STORED = ("call ", "hint ", "topic ")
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


def test_the_list_of_features_reaches_every_module():
    program = "import sys, cairn.node.features as f; f.load_features(); print(*sys.modules)"
    source = FOLDER.parent / "src"
    modules = {
        ".".join(file.relative_to(source).with_suffix("").parts)
        for package in FEATURE_PACKAGES.split()
        for file in (source / "cairn" / package).rglob("[!_]*.py")
    }
    assert not modules - set(printed("-c", program).split()), "List these in node/features.py"
