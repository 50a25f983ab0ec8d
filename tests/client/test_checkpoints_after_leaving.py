"""A checkpoint tells a banned user nothing of what the room did afterwards."""

from urllib.parse import quote

from cairn.rooms.answers import COMPACTED_KEY
from cairn.rooms.history.pages import find_visible
from cairn.rooms.model import Unknown
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.sight import Sight
from tests.client.test_missed_redactions import bury
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import ADA, BEN, Branch, new_room, receive, say

MOD = "@mod:b.test"


async def test_a_banned_user_gets_only_the_number_and_hash_of_a_later_one(cairn, ada, bob):
    room = await ada.create_room()
    await bob.join(room)

    def cut(keep):
        cairn.run("compact", "--room", room, "--keep-newest", str(keep))

    early = await ada.say(room, *"abcdef")
    cut(0)
    last = await ada.say(room, *"abcdef")
    await ada.call("POST", "rooms", room, "ban", body={"user_id": bob.user_id})
    for _ in range(2):
        await ada.say(room, *"later")
        cut(2)

    path = f"/_matrix/client/unstable/coop.kettleworth.compaction/rooms/{quote(room)}/checkpoints"
    chain = (await ada.ask("GET", path)).ok()["checkpoints"]
    assert (await ada.read(room, "messages", dir="b")).ok()[COMPACTED_KEY]["checkpoint"] == chain[2]
    assert (await bob.read(room, "event", early[0])).json()[COMPACTED_KEY]["checkpoint"] == chain[0]

    sync = (
        await bob.request("GET", "/sync?filter=" + quote('{"room":{"include_leave":true}}'))
    ).ok()
    replies = [sync["rooms"]["leave"][room]["timeline"]]
    for part in ("event", "context"):
        replies.append((await bob.read(room, part, last[0])).json())
    for way in "bf":
        replies.append((await bob.read(room, "messages", dir=way)).json())
    for ending in "threads", "timestamp_to_event":
        path = f"/_matrix/client/v1/rooms/{quote(room)}/{ending}"
        replies.append((await bob.ask("GET", path, ts=1, dir="f")).json())
    for reply in replies:
        assert "checkpoint" not in reply[COMPACTED_KEY]
        assert reply[COMPACTED_KEY]["checkpoint_ref"] == {"number": 2, "hash": chain[2]["previous"]}


def test_one_whose_join_is_dropped_by_resolution_left_at_that_point(on_shard):  # noqa: F811
    def check(shard):
        room = new_room(shard, "10")
        with room.writing():
            room.send(ADA, "m.room.power_levels", {"users": {ADA: 100, MOD: 90}}, "")
        receive(room, Branch(room).member(MOD))
        closing = Branch(room).event(MOD, "m.room.join_rules", {"join_rule": "invite"}, "")
        with room.writing():
            room.send(BEN, "m.room.member", {"membership": "join"}, BEN)
        early = say(room).event.event_id
        bury(room)
        receive(room, closing)
        assert room.membership(BEN) is None
        late = say(room).event.event_id
        bury(room)
        sight = Sight(room, Viewer(BEN))
        assert not find_visible(sight, early).checkpoint.is_withheld
        assert find_visible(sight, late) == Unknown()

    on_shard(check)
