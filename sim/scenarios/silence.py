"""No leak, no silence: who is told that history was compacted, on every endpoint that reads it."""

import secrets
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from urllib.parse import quote, urlencode

from sim.clients import Client
from sim.matrix.signing import Json, canonical
from sim.remote.federation import Federation
from sim.remote.link import Link
from sim.scenarios import rig
from sim.scenarios.notices import KEY, Notary
from sim.scenarios.rig import Outcome, Setting
from sim.target import Target
from sim.wire.client import Response

KEPT_NEWEST = 5
_EXTENSION = "unstable/coop.kettleworth.compaction"
_SLIDING_SYNC = "unstable/org.matrix.simplified_msc3575/sync"


@dataclass(frozen=True, slots=True)
class Size:
    messages: int
    nodes: int


SIZES = {"small": Size(40, 1), "full": Size(3000, 3)}


@dataclass(frozen=True, slots=True)
class _Subject:
    """What a request asks about."""

    room_id: str
    event_id: str
    newest_id: str
    token: str
    """For pagination, from before the event."""


_Ask = Callable[[_Subject], Awaitable[Response]]


@dataclass(frozen=True, slots=True)
class _Asker:
    by_event: dict[str, _Ask]
    """Requests that name the event."""
    by_room: dict[str, _Ask]
    """Lists that would reach it."""
    checkpoints: dict[str, _Ask]


async def run(setting: Setting, size: Size) -> Outcome:
    """Every history endpoint tells members what was compacted, and tells outsiders nothing."""
    outcome = Outcome({"requests": 0})
    with setting.new_cairn("silence", size.nodes) as server:
        target = Target.of(server)
        notary = await Notary.of(target)
        member, latecomer, outsider = [await Client(target).register(name) for name in "abc"]
        with Federation(server.authority.issue(), target) as federation:
            links = [federation.link(await federation.add_server()) for _ in range(3)]
            for visibility in ("shared", "joined"):
                subject = await _fill(member, links[0], visibility, size.messages)
                await latecomer.join(subject.room_id)
                await _join(links[1], subject.room_id)
                await rig.compact(server, subject.room_id, KEPT_NEWEST)
                judge = _Judge(outcome, notary, subject, visibility)
                for asker in (_client(target, member), _server(links[0])):
                    await judge.entitled(asker)
                for asker in (_client(target, latecomer), _server(links[1])):
                    await (judge.entitled if visibility == "shared" else judge.too_late)(asker)
                for asker in (_client(target, outsider), _server(links[2])):
                    await judge.outsider(asker)
    return outcome


class _Judge:
    def __init__(self, outcome: Outcome, notary: Notary, subject: _Subject, label: str) -> None:
        self._outcome, self._notary, self._subject, self._label = outcome, notary, subject, label
        self._invented = _Subject(subject.room_id, _invent("$"), subject.newest_id, subject.token)

    async def entitled(self, asker: _Asker) -> None:
        subject = self._subject
        for name, ask in (asker.by_event | asker.by_room).items():
            response = await ask(subject)
            named = subject.event_id if name in asker.by_event else None
            holders = _holders(response.json())
            is_told = any(self._notary.is_answer(h, subject.room_id, named) for h in holders)
            self._require(is_told and response.status in (200, 404), name, "is silent", response)
        for name, ask in asker.by_event.items():
            response = await ask(self._invented)
            self._require(not _holders(response.json()), name, "calls a new ID compacted", response)
        for name, ask in asker.checkpoints.items():
            response = await ask(subject)
            self._require(response.status == 200, name, "is refused", response)

    async def too_late(self, asker: _Asker) -> None:
        """One who is in the room, but could not have seen the event, is not told that it was."""
        for name, ask in asker.by_event.items():
            response = await ask(self._subject)
            named = [holder[KEY].get("event_id") for holder in _holders(response.json())]
            self._require(not any(named), name, "names a hidden event", response)

    async def outsider(self, asker: _Asker) -> None:
        """The answer is the one for an event that never was, and shows no history."""
        subject = self._subject
        for name, ask in (asker.by_event | asker.by_room | asker.checkpoints).items():
            response, other = await ask(subject), await ask(self._invented)
            is_empty = response.status != 200 or subject.newest_id.encode() not in response.body
            is_alike = response.status == other.status and (
                name not in asker.by_event
                or response.body.replace(subject.event_id.encode(), b"")
                == other.body.replace(self._invented.event_id.encode(), b"")
            )
            is_mute = b"state_digest" not in response.body and KEY.encode() not in response.body
            is_refused = name not in asker.checkpoints or response.status != 200
            self._require(is_empty and is_alike and is_mute and is_refused, name, "leaks", response)

    def _require(self, holds: bool, name: str, fault: str, response: Response) -> None:
        self._outcome.figures["requests"] += 1
        detail = f"{response.status} {response.body[:200]!r}"
        self._outcome.require(holds, f"{name} {fault}, with {self._label} history: {detail}")


def _holders(value: object) -> list[Json]:
    """Every object in a reply that has the compacted answer as a member."""
    if not isinstance(value, dict):
        return []
    nested = [holder for inner in value.values() for holder in _holders(inner)]
    return [value, *nested] if KEY in value else nested


def _invent(sigil: str) -> str:
    return sigil + secrets.token_urlsafe(32)


async def _join(link: Link, room_id: str) -> None:
    await link.join(room_id, f"@reader:{link.signer.server_name}", omit_members=True)


async def _fill(member: Client, link: Link, visibility: str, messages: int) -> _Subject:
    setting = {"type": "m.room.history_visibility", "content": {"history_visibility": visibility}}
    room_id = await member.create_room(initial_state=[setting])
    await _join(link, room_id)
    sent: list[str] = []
    for number in range(messages):
        content: Json = {"msgtype": "m.text", "body": str(number)}
        if number == messages // 2 + 1:
            content["m.relates_to"] = {"rel_type": "m.thread", "event_id": sent[-1]}
            token = (await anext(member.pages(room_id, limit=1)))["end"]
        sent.append(await member.send(room_id, content))
    return _Subject(room_id, sent[messages // 2], sent[-1], token)


def _client(target: Target, client: Client) -> _Asker:
    http = target.connect()

    def ask(template: str, body: Callable[[_Subject], Json] | None = None) -> _Ask:
        async def request(subject: _Subject) -> Response:
            names = {"room": subject.room_id, "event": subject.event_id, "token": subject.token}
            names["newest"] = subject.newest_id
            path = template.format_map({name: quote(it, safe="") for name, it in names.items()})
            method, content = ("POST", canonical(body(subject))) if body else ("GET", b"")
            bearer = f"Bearer {client.access_token}"
            return await http.request(method, f"/_matrix/client/{path}", content, bearer)

        return request

    def subscription(subject: _Subject) -> Json:
        wanted = {"timeline_limit": 50, "required_state": []}
        return {"room_subscriptions": {subject.room_id: wanted}}

    by_event = ["v3/rooms/{room}/event/{event}", "v3/rooms/{room}/context/{event}"]
    by_event += [f"v1/rooms/{{room}}/relations/{{event}}{kind}" for kind in ("", "/m.thread")]
    by_room = [
        "v3/rooms/{room}/messages?dir=b&limit=100",
        "v3/rooms/{room}/messages?dir=f",
        "v3/rooms/{room}/messages?dir=b&from={token}",
        "v3/rooms/{room}/messages?dir=f&from={token}",
        "v3/rooms/{room}/context/{newest}?limit=100",
        "v3/rooms/{room}/members?at={token}",
        "v1/rooms/{room}/threads",
        "v1/rooms/{room}/timestamp_to_event?ts=1&dir=f",
        "v3/sync?" + urlencode({"filter": '{"room":{"timeline":{"limit":50}}}'}),
    ]
    checkpoints = [f"{_EXTENSION}/rooms/{{room}}/checkpoints{part}" for part in ("", "/1/state")]
    return _Asker(
        {path: ask(path) for path in by_event},
        {path: ask(path) for path in by_room} | {"sliding sync": ask(_SLIDING_SYNC, subscription)},
        {path: ask(path) for path in checkpoints},
    )


def _server(link: Link) -> _Asker:
    def checkpoints(part: str) -> _Ask:
        return lambda s: link.request(
            "GET", f"/{_EXTENSION}/rooms/{quote(s.room_id, safe='')}/checkpoints{part}"
        )

    return _Asker(
        {
            "event": lambda s: link.read("event", s.event_id),
            "event_auth": lambda s: link.read("event_auth", s.room_id, s.event_id),
            "state": lambda s: link.read("state", s.room_id, event_id=s.event_id),
            "state_ids": lambda s: link.read("state_ids", s.room_id, event_id=s.event_id),
            "backfill from it": lambda s: link.read("backfill", s.room_id, v=s.event_id, limit=9),
            "missing before it": lambda s: link.get_missing_events(s.room_id, [], [s.event_id]),
        },
        {
            "backfill": lambda s: link.read("backfill", s.room_id, v=s.newest_id, limit=100),
            "missing": lambda s: link.get_missing_events(s.room_id, [], [s.newest_id], 20),
            "timestamp": lambda s: link.read("timestamp_to_event", s.room_id, ts=1, dir="f"),
        },
        {"checkpoints": checkpoints(""), "checkpoint state": checkpoints("/1/state")},
    )
