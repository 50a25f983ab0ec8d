"""Half of a continuous backup's file changes with no sign. In the control, one byte does.

The kernel may give a sign after all, if it writes the mapped pages out in between.
"""

from tests.backup.test_bad_sectors import confirms_over_damage
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug


@known_bug("backup-confirms-over-unread-damage", strict=False)
async def test_what_is_confirmed_can_be_restored(start_cairn, tmp_path):
    bug_if(await confirms_over_damage(start_cairn, tmp_path, 1 if CONTROL else 100_000))
