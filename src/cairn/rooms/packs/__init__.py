"""The block codec for events."""

from cairn.rooms.packs.codec import EventCodec

EVENTS = EventCodec()
