"""A true event's signer was set up afresh, and denies it. There is no notary, and only the server
of our join holds it. In the control, a third server does too.
"""

from tests.federation.test_notaries import drops_disowned
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug


@known_bug("reinstalled-server-disowns-state")
async def test_it_is_kept(monkeypatch):
    bug_if(await drops_disowned(monkeypatch, [], is_denied=True, is_held_elsewhere=CONTROL))
