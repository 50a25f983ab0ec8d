"""A sync says which of its events may yet prove to lie in an earlier gap."""

from msgspec.json import decode

from cairn.rooms.client.catch_up import Question, Want, catch_up
from cairn.rooms.client.news import View, Viewer
from cairn.rooms.client.standing import standing_of
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import ADA, Branch, receive, say
from tests.rooms.test_closing_gaps import EVE, across, peopled


def marks(room, since):
    want = Want(room.room_id, standing_of(room, ADA).position)
    (news,) = catch_up(room.shard, 0, Question(Viewer(ADA), [View(10)], [want], since)).joined
    events = map(decode, news.timeline)
    return {e["content"]["body"]: "coop.kettleworth.late" in e["unsigned"] for e in events}


def test_until_the_link_has_come(on_shard):  # noqa: F811
    def check(shard):
        room = peopled(shard)
        branch, since = Branch(room), shard.position
        first, withheld, last = (branch.say(EVE, body) for body in ("first", "withheld", "last"))
        across(room, last, room.current)
        receive(room, first)
        say(room, "new")
        assert marks(room, since) == {"last": False, "first": True, "new": False}
        receive(room, withheld)
        assert marks(room, since) == dict.fromkeys(["first", "withheld", "last", "new"], False)

    on_shard(check)
