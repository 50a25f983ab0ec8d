"""A room for tests, built with Cairn's own builder. It accepts whatever it is told to."""

from cairn.protocol.auth import check_against_auth_events
from cairn.protocol.building import build_event
from cairn.protocol.resolution import EventSource
from cairn.protocol.signing import SigningKey
from cairn.protocol.versions import ROOM_VERSIONS

ALICE, BOB = "@alice:a.test", "@bob:b.test"
KEY = SigningKey("a.test", "ed25519:1", b"a" * 32)
OTHER_KEY = SigningKey("b.test", "ed25519:1", b"b" * 32)
_PUBLIC = {(key.server_name, key.key_id): key.public_key for key in (KEY, OTHER_KEY)}


def public_key(server, key_id):
    return _PUBLIC.get((server, key_id))


class ScriptedRoom:
    def __init__(self, version="12"):
        self.version = ROOM_VERSIONS[version]
        self.room_id = "!room:a.test"
        self.events, self.state, self.tips = {}, {}, []
        self.source = EventSource(self.version, self.events.__getitem__, lambda _: False)
        self.create = self.send(
            ALICE, "m.room.create", "", {"creator": ALICE, "room_version": version}
        )
        self.room_id = self.create.room_id
        self.join(ALICE)
        self.set_levels()
        self.send(ALICE, "m.room.join_rules", "", {"join_rule": "public"})

    def build(self, sender, kind, state_key, content):
        return build_event(
            self.version,
            room_id=self.room_id,
            sender=sender,
            type=kind,
            content=content,
            state_key=state_key,
            prev_events=self.tips,
            depth=len(self.events) + 1,
            origin_server_ts=1_700_000_000_000 + len(self.events),
            state_id=self.state.get,
        )

    def send(self, *what):
        event = self.build(*what)
        self.events[event.event_id], self.tips = event, [event.event_id]
        if event.state_key is not None:
            self.state[event.key] = event.event_id
        return event

    def join(self, user):
        return self.send(user, "m.room.member", user, {"membership": "join"})

    def set_levels(self, **content):
        users = {} if self.version.privileged_creators else {ALICE: 100}
        return self.send(ALICE, "m.room.power_levels", "", {"users": users, **content})

    def refusal(self, *what):
        source = self.source
        return check_against_auth_events(
            self.build(*what), self.version, source.get_event, source.is_rejected
        )
