"""Our last event and a third server's reply are a fork that never reached the server across a gap.
That one has an anchor horizon, so it says that they may have expired. In the control it has none.
"""

import orjson

from cairn.rooms.answers import COMPACTED_KEY
from sim.wire.client import Response
from tests.federation.conftest import new_user
from tests.federation.hosted import say
from tests.federation.test_forks_beside_synapse import play
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug

__all__ = ["new_user", "play"]

MAY_HAVE_EXPIRED = {"errcode": "M_NOT_FOUND", COMPACTED_KEY: {"status": "unknown_or_expired"}}


@known_bug("own-event-left-beside-a-gap")
async def test_our_next_event_descends_from_our_last(play, cairn):
    async def story(scene):
        async def answer(request):
            given = await scene.host.answer(request)
            is_plain = CONTROL or given.status != 404
            return given if is_plain else Response(404, orjson.dumps(MAY_HAVE_EXPIRED))

        await scene.join()
        before, ours = dict((room := scene.room).tips), await scene.speak()
        await scene.deliver(scene.third, reply := say(room, scene.third, "carol", "reply"))
        room.tips = before
        last = scene.make_gap(scene.host, "admin")
        for event in ours, reply:
            del room.events[event.id], room._state_before[event.id]
        scene.peers._listeners[scene.host.name].handler = answer
        await scene.deliver(scene.host, last)
        return reply.id in (await scene.speak()).parents

    bug_unless(await play(story, cairn) == [True])
