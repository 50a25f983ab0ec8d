"""A node that was declared lost has set a megabyte of its log aside, and erased the original.
In the control it has done neither.
"""

import shutil

from cairn.node.directories import NodeDirectory
from cairn.node.disk import measure_parts
from cairn.node.set_aside import _set_aside
from tests.node.test_charter_damage import home
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug

__all__ = ["home"]


@known_bug("bytes-outside-the-budget")
def test_it_is_counted(home):
    (directory := NodeDirectory(home, "a")).log.mkdir(parents=True, exist_ok=True)
    (directory.log / "data").write_bytes(b"x" * 2**20)
    if not CONTROL:
        _set_aside(directory)
        shutil.rmtree(directory.log)
    bug_unless(sum(measure_parts(directory.path).values()) >= 2**20)
