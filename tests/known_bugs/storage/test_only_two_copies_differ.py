"""One node loses its log, and in another's a bit flips while it is stopped, in a row that no audit
has seen, or whose audit's file is gone. The first cannot join. In the control no bit flips.
"""

import pytest

from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.node.notes import says, status_when
from tests.node.test_node_two_copies_differ import damage_at_rest


@known_bug("two-copies-differ", slow=True)
@pytest.mark.parametrize("is_audited", [False, True])
async def test_only_two_copies_differ(start_cairn, is_audited):
    server = start_cairn(nodes=3, shards=1)
    await damage_at_rest(
        server, is_audited=is_audited, flips=not CONTROL, keeps_audit=not is_audited
    )
    status = await status_when(server, lambda s: s["healthy"] or says("no third can decide")(s))
    bug_unless(status["healthy"])
