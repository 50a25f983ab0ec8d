"""Format 5 did not record which device spoke, so after the upgrade any of a member's may have."""

from cairn.rooms.views.own_events import last_sent, send_from
from tests.rigs.migrations import migrate_again
from tests.rooms.room_rig import ADA, new_room
from tests.rooms.test_counts_by_own_rules import send


def test_a_phone_counts_as_their_sender_though_a_laptop_speaks_later(on_shard):
    def check(shard):
        room = new_room(shard, "11")
        old = send(room, ADA, "m.sticker", {})
        migrate_again(247)(shard)
        with room.writing():
            new = send_from(room, ("LAPTOP", "1"), ADA, "m.sticker", {})
        assert last_sent(room, ADA, "PHONE") == old.position
        assert last_sent(room, ADA, "LAPTOP") == new.position

    on_shard(check)
