"""A third server gives old messages emptied while their sender's does not answer.
In the control it answers.
"""

from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.scenes import bodies
from tests.federation.test_whom_scrollback_asks import OLD, edit_history, room_with_larger_servers
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("emptied-history-stays-empty")
async def test_emptied_messages_are_fetched_again(cairn, peers, new_user):  # noqa: F811
    def empty(pdus):
        return [pdu | {"content": {}} if "body" in pdu["content"] else pdu for pdu in pdus]

    room, [newcomer], founder = await room_with_larger_servers(peers, 1)
    edit_history(peers, newcomer, empty)
    await (alice := await new_user(cairn)).join(room.id)
    founder.refused = set() if CONTROL else {"event"}
    await bodies(alice, room.id)
    founder.refused = set()
    verdict(OLD, got := await bodies(alice, room.id), got == OLD)
