"""Every two large messages are followed by a redaction of one that an absent server holds.
In the control, no server is away.
"""

from tests.budget.test_cuts_that_would_grow import cuts_among_redactions
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("owed-redactions-freeze-room")
async def test_the_room_is_cut_for_space(tmp_path, monkeypatch):
    bug_unless(await cuts_among_redactions(tmp_path, monkeypatch, not CONTROL, 2))
