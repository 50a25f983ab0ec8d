"""schema/current.txt is up to date, and can read all that any release has stored."""

import hashlib
import subprocess
import sys

import pytest

from cairn.cluster.levels import NEWEST_LEVEL, OLDEST_LEVEL
from tests.schema.entries import CURRENT, FOLDER, parse
from tests.schema.shapes import can_read

RELEASED = dict(
    line.split()[::-1] for line in (FOLDER / "released.sha256").read_text().splitlines()
)

EXCUSED = {}
"""Released entries that are gone or changed, each with what now handles the data that was stored.

A table is never removed: its declaration moves to the migration that empties it.
"""

WAITS_FOR_LEVEL = {
    "table 00840 sign-on tickets": "No ticket has an asker before level 7, and none is omitted.",
    "call accounts.issue_ticket": "The same.",
    "call accounts.read_ticket": "The same.",
    "call accounts.spend_ticket": "The same.",
    "call rooms.summarise_published": "Only the type of links differs, and its replies have none.",
    "table 00095 to-device messages": "No message has parts before level 7, and None is omitted.",
    "call media.write_chunk": "0.6.0 ignores the draft's last field, which only adds a check.",
    "call importing.copy_chunk": "Its drafts omit that field.",
    "call importing.begin_file": "The same.",
    "call importing.copy_steps": "Nothing is copied from Synapse before level 7.",
    "call importing.copy_outliers": "The same.",
    "value log import": "The same.",
    "call cluster.current_view": "0.6.0 skips two fields, and its own views do without them",
    "call sync.sync_here": "The author is the device's ID before level 7, and 0.6.0 skips it.",
    "call sync.page_here": "The same.",
    "call rooms.load_window": "0.6.0 skips the last field. Without it more redactions are told.",
    "call rooms.store_window": "The same.",
    "value relation bundle": "counts_from is 0 before level 7, and 0.6.0 ignores it.",
    "call compaction.message_ages": "0.6.0 skips message_rows in a reply.",
    "call cluster.node_report": "disk_failure is only shown, and level 6 skips it in a reply",
    "table 00910 bulk redactions": "0.6.0 ignores the last three fields, and may drop them.",
    "call rooms.redaction_progress": "It gives a row of table 910.",
    "table 00091 devices": "The last field is empty before level 7, and 0.6.0 ignores it.",
    "topic sessions": "The same.",
    "call accounts.list_devices": "It has rows of table 91.",
    "call accounts.read_device": "The same.",
    "call importing.copy_devices": "The same.",
    "table 00165 states on a peer's word": "0.6.0 ignores the last field, and may drop it.",
    "value room head": "Nothing is overtaken before level 7, and 0.6.0 ignores both fields.",
    "value backup point": "lost is empty before level 7, and level 6 skips it",
    "value backup report": "only the backup itself reads mount, and level 6 skips it",
}
"""Entries that have changed since an earlier level, each with what keeps to the old form there."""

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
        assert changed <= WAITS_FOR_LEVEL.keys(), f"A release of level {level} needs these"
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
