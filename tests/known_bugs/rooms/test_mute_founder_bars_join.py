"""A founder's server has dropped its key, offers joins to the room, and shows us none of it.

Our join gets a 502, though the host has the key. In the control it shows us the room.
"""

from sim.matrix.signing import Signer
from sim.remote.history import HISTORY_ENDPOINTS
from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.dead_servers import OldRoom
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict


@known_bug("mute-founder")
async def test_mute_founder_bars_join(cairn, peers, new_user):  # noqa: F811
    old, alice = await OldRoom.hosted(peers, is_founder_gone=True), await new_user(cairn)
    old.host.known_keys.append(old.gone.signer)
    old.gone.signer = Signer(old.gone.name, seed=1)
    old.gone.refused = set() if CONTROL else {*HISTORY_ENDPOINTS}
    await peers.revive(old.gone)
    alice.patience_seconds = 0
    status = (await old.join(alice)).status
    verdict(200, status, status == 200)
