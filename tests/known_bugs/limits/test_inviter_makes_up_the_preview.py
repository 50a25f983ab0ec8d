"""An invite's preview has a name that a third server's user never set.
The room has version 11, and that of the control 12.
"""

from sim.remote.hosting import found
from tests.federation.hosted import peers_of
from tests.federation.scenes import invite_over_federation
from tests.moderation.moderating import newcomer
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.members import section
from tests.rigs.waiting import eventually


@known_bug("inviter-makes-up-preview")
async def test_the_name_is_not_shown(cairn):
    guest = newcomer(cairn)
    with peers_of(cairn) as peers:
        peer, third = await peers.add_server(), await peers.add_server()
        room = found(peers.room, peer.signer, host := peer.user("host"), 12 if CONTROL else 11, {})
        invite = room.add(peer.signer, host, "m.room.member", {"membership": "invite"}, guest.id)
        name = {"type": "m.room.name", "state_key": "", "sender": third.user("bank")}
        name["content"] = {"name": "Your bank"}
        (await invite_over_federation(peers.link(peer), room, invite, [name])).ok()
        preview = await eventually(lambda: section(guest.sync(fresh=True), "invite", room.id))
    bug_if("Your bank" in str(preview))
