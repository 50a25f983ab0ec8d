"""Outbox messages are stored, so their operations' names and arguments are part of the format."""

from cairn.cluster.shard.operations import OPERATIONS

RELEASED = {
    "accounts.memberships.record",
    "rooms.actions.aliases.list_alias",
    "rooms.client.companions.note_device_change",
    "rooms.client.companions.set_shared",
    "rooms.client.presence.note_presence",
    "rooms.client.successors.carry_over",
    "services.push.pushers.release_pushkey",
    "services.push.pushers.remove_pusher",
}


def test_every_name_that_a_release_stored_is_still_delivered():
    assert OPERATIONS.keys() >= RELEASED
