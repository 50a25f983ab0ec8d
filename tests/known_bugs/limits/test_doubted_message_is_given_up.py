"""An overtaken message comes past the anchor horizon, and the history that proves it new comes 31
days later. The budget is nearly empty. In the control it is 29 days.
"""

from copy import copy

from cairn.federation.receive.shard.receiving import receive_events
from tests.federation.test_doubted_messages import peer, shown_after
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.time_passing import expire_all, pass_time
from tests.rooms.room_rig import receive
from tests.rooms.test_room_expired_history import BOB, shared_room

__all__ = ["peer"]


@known_bug("cut-hides-overtaken-message")
async def test_it_is_shown(peer, monkeypatch):
    def tell(shard):
        room, branch = shared_room(shard)
        held = copy(branch).say(BOB, "held")
        receive(room, branch.say(BOB), branch.say(BOB))
        peer.expire(room)
        receive_events(shard, 0, "far.test", [held])
        pass_time(monkeypatch, (29 if CONTROL else 31) * 86_400)
        expire_all(shard)
        return room

    bug_unless(await shown_after(peer, tell) == ["held"])
