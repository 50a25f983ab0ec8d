"""In a large room a member's last event is packed, and reading it unpacks its whole block."""

from cairn.rooms.store.event_store import EventStore
from tests.rooms.room_rig import Branch, new_room, receive

BOB = "@bob:far.test"


def test_a_remote_rejoin_does_not_read_the_leave(on_shard, monkeypatch):
    def spy_on(name, read):
        usual = getattr(EventStore, name)
        monkeypatch.setattr(EventStore, name, lambda s, n: read.append(n) or usual(s, n))

    def check(shard):
        branch, read = Branch(room := new_room(shard)), []
        receive(room, branch.member(BOB), branch.member(BOB, "leave"))
        leave = room.state_number(("m.room.member", BOB))
        receive(room, branch.say())
        rejoin = branch.member(BOB)
        spy_on("event", read)
        spy_on("entry", read)
        receive(room, rejoin)
        assert room.membership(BOB) == "join"
        assert leave not in read

    on_shard(check)
