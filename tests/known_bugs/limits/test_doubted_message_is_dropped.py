"""An old message that was never here comes past the anchor horizon, and no server proves it new.
Our last member leaves, and a month passes on an empty disk. In the control that member stays.
"""

from cairn.federation.receive.shard.receiving import receive_events
from tests.federation.test_doubted_messages import BOB, DOUBTED, copy, peer, shared_room
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.time_passing import expire_all, pass_time
from tests.rooms.room_rig import ADA, Branch, receive

__all__ = ["peer"]


@known_bug("cut-hides-overtaken-message")
async def test_it_is_kept(peer, monkeypatch):
    def tell(shard):
        room, branch = shared_room(shard)
        held = copy(branch).say(BOB, "held")
        receive(room, branch.say(BOB), branch.say(BOB))
        peer.expire(room)
        receive_events(shard, 0, "far.test", [held])
        assert any(DOUBTED.under(shard))
        if not CONTROL:
            receive(room, Branch(room).member(ADA, "leave"))
        pass_time(monkeypatch, 31 * 86_400)
        expire_all(shard)
        return any(DOUBTED.under(shard))

    bug_unless(await peer.local.on_shard(0, tell))
