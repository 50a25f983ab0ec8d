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


def test_nor_does_it_look_up_the_leaves_anchor(on_shard, monkeypatch):
    def check(shard):
        branch, sought, find = Branch(room := new_room(shard)), [], EventStore.find
        receive(room, branch.member(BOB), leave := branch.member(BOB, "leave"))
        receive(room, branch.say())
        rejoin = branch.member(BOB)
        monkeypatch.setattr(EventStore, "find", lambda s, i: sought.append(i) or find(s, i))
        receive(room, rejoin)
        assert room.membership(BOB) == "join"
        assert leave.event_id not in sought

    on_shard(check)
