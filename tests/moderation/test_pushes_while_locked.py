"""A locked member's phone may be stolen, so it is pushed nothing until the unlock."""

from tests.known_bugs.steps import gateway_for
from tests.moderation.moderating import ADMIN, Operator, newcomer
from tests.rigs.basics import q, until


def test_their_device_is_pushed_nothing_meanwhile(world):
    home = world.cairn()
    world.start()
    writer, reader, witness = (newcomer(home) for _ in range(3))
    reader.join(room := writer.room())
    witness.join(room)
    phone, other = gateway_for(world, reader), gateway_for(world, witness)

    def reaches(gateway):
        sent = []
        assert until(lambda: sent.append(writer.say(room)) or {*sent} & {*gateway.event_ids}, 60, 1)
        return set(sent)

    reaches(phone)
    Operator(home).ok("PUT", path := f"{ADMIN}/v2/users/{q(reader.id)}", {"locked": True})
    secrets = reaches(other) | reaches(other) | reaches(other)
    assert secrets.isdisjoint(phone.event_ids)
    Operator(home).ok("PUT", path, {"locked": False})
    reaches(phone)


def test_a_count_that_fell_meanwhile_leaves_the_badge_working(world):
    home = world.cairn()
    world.start()
    writer, reader, witness = (newcomer(home) for _ in range(3))
    reader.join(room := writer.room())
    witness.join(other_room := writer.room())
    phone, other = gateway_for(world, reader), gateway_for(world, witness)

    def pushed(gateway, place):
        said = writer.say(place)
        assert until(lambda: said in gateway.event_ids, 60)
        return q(said)

    first = pushed(phone, room)
    Operator(home).ok("PUT", path := f"{ADMIN}/v2/users/{q(reader.id)}", {"locked": True})
    writer.ok("PUT", f"/rooms/{q(room)}/redact/{first}/1", {})
    for _ in range(4):  # The locked member's pusher has as many rounds.
        pushed(other, other_room)
    Operator(home).ok("PUT", path, {"locked": False})
    reader.ok("POST", f"/rooms/{q(room)}/receipt/m.read/{pushed(phone, room)}", {})
    assert until(lambda: not phone.counts.get("unread"), 30)
