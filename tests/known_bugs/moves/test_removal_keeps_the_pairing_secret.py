"""A node's removal leaves the port of a move open to the secret that its machine had.

In the control the operator then replaces the secrets.
"""

from cairn.cluster.deployment.home import Home
from cairn.move import pairing
from tests.move.moving_rig import in_thread, move, start_pair
from tests.move.test_move_after_replaced_secrets import replace_secrets, tunnel_opens
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.waiting import eventually


@known_bug("pairing-outlives-removal")
async def test_removal_keeps_the_pairing_secret(start_cairn):
    old, new = await start_pair(start_cairn, {"shards": 1}, {"nodes": 2})
    await move(old, "start", "--to", new.data)
    await move(old, "cutover")
    door = new, pairing.ARRIVAL_PORT, pairing.invite(home := Home(new.data)).secret
    await in_thread(new.wait_ready)
    await in_thread(new.run, "node", "remove", "node2")
    await eventually(lambda: not home.read_charter().roster.revocation, 120)
    if CONTROL:
        new.standby, new.server_name = False, old.server_name
        await replace_secrets(new)
    bug_if(await tunnel_opens(*door))
