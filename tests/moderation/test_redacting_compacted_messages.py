"""A bulk redaction reads the IDs of compacted messages from the servers that still have them."""

from tests.moderation.moderating import Operator, newcomer
from tests.moderation.test_bulk_redaction import begin, outcome, redact, redactions, texts
from tests.rigs.basics import need, parallel, until
from tests.rigs.members import Member


def test_synapse_and_devices_lose_them(world):
    home, away = world.cairn(), world.synapse()
    world.start()
    operator, owner, spammer, far = Operator(home), newcomer(home), newcomer(home), Member(away)
    far.join(room := owner.room(), home)
    spammer.join(room)
    spam = [spammer.say(room, str(number)) for number in range(120)]
    parallel(lambda _: owner.say(room), range(120))
    need(until(lambda: len(texts(far, room, owner)) == 120, 90), "delivery")
    owner.sync()
    home.must("compact", "--room", room, "--keep-newest", "5", "--yes")
    need(not owner.sees(room, spam[-1]), "a cut")

    assert redact(operator, spammer.id, limit=2)["redacted"] == 2
    assert {each["redacts"] for each in redactions(owner, room)} == {*spam[-2:]}

    job = begin(operator, spammer.id)
    need(until(lambda: len(redactions(owner, room)) > 10, 60), "some progress")
    home.power_off()
    home.start()
    result = outcome(operator, job)
    assert (result["redacted"], result["failed"], result["compacted_rooms"]) == (119, 0, [])
    targets = [each["redacts"] for each in redactions(owner, room)]
    assert len(targets) == 121 and set(spam) < set(targets)  # The other is the spammer's name.
    assert until(lambda: texts(far, room, spammer) == [], 90)
    assert len(texts(far, room, owner)) == 120
    assert redact(operator, spammer.id)["redacted"] == 0


def test_a_room_with_no_other_server_is_named(cairn):
    owner, spammer = newcomer(cairn), newcomer(cairn)
    spammer.join(room := owner.room())
    spam = spammer.say(room)
    parallel(lambda _: owner.say(room), range(10))
    cairn.run("compact", "--room", room, "--keep-newest", "3", "--yes")
    assert redact(Operator(cairn), spammer.id)["compacted_rooms"] == [room]
    assert spam not in str(redactions(owner, room))
