"""A device syncs, ten messages follow, and the room is cut before its next sync."""

from tests.moderation.moderating import newcomer


def test_only_an_order_to_cut_at_once_overtakes_it_and_it_is_told(world):
    def read_after(*order):
        said = [host.say(room) for _ in range(10)]
        cairn.run("compact", "--room", room, "--keep-newest", "1", *order)
        timeline = reader.sync(filter={"room": {"timeline": {"limit": 20}}})
        timeline = timeline["rooms"]["join"][room]["timeline"]
        return timeline, [each for each in said if each not in str(timeline["events"])]

    cairn = world.cairn({"history.min_age": None})
    world.start()
    host, reader = newcomer(cairn), newcomer(cairn)
    reader.join(room := host.room())
    reader.sync()
    timeline, missed = read_after()
    assert not missed and not timeline["limited"]
    timeline, missed = read_after("--at-once", "--yes")
    assert len(missed) == 9
    assert timeline["limited"] and "coop.kettleworth.compacted" in timeline
