"""A request with no valid signature names a server, and gets a 503. In the control, a 401."""

from tests.federation.test_waking import rig, woken
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug

__all__ = ["rig"]


@known_bug("stranger-picks-whom-we-ask")
async def test_that_server_is_not_asked(rig):
    rig.may_answer.set()
    reader, _ = await rig.ask("bystander.test", 401 if CONTROL else 503)
    await reader.readline()
    bug_if(await woken(rig))
