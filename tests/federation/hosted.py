"""A room that a scripted server founded, and that our member joins from outside."""

from contextlib import contextmanager

from sim.remote.federation import Federation
from sim.remote.hosting import found
from sim.target import Target
from tests.federation.scenes import text


@contextmanager
def peers_of(home):
    with Federation(home.authority.issue(), Target.of(home)) as peers:
        yield peers
        assert not peers.commons.faults


def found_room(peers, founder):
    return found(peers.room, founder.signer, founder.user("admin"), 11, {})


def set_membership(room, server, name, membership="join"):
    user = server.user(name)
    return room.add(server.signer, user, "m.room.member", {"membership": membership}, user)


def say(room, server, name, body, parents=None):
    sender = server.user(name)
    event = room.build(server.signer, sender, "m.room.message", text(body), parents=parents)
    room.publish(event)
    return event


def withhold(room, *events):
    """No server shows these until `room.hold` has them. The state at the others is still given."""
    others = room.events.keys() - {event.id for event in events}
    room._state_before |= {event_id: room.state_before(event_id) for event_id in others}
    for event in events:
        del room.events[event.id]


def before_answering(peers, server, observe):
    """The server awaits `observe(request)` before each answer."""

    async def answer(request):
        await observe(request)
        return await server.answer(request)

    peers._listeners[server.name].handler = answer
