"""Once a redaction is acknowledged, nothing that a front has kept gives the text."""

import json

import pytest

from cairn.rooms.actions import sending
from cairn.rooms.views.news import News
from cairn.rooms.views.updates import Stale
from tests.accounts.members import Device
from tests.client.slow_shard import SlowShard
from tests.client.test_sync import shared_room
from tests.client.test_what_members_keep import compact, redact
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, new_room


async def test_a_message_that_was_compacted_first(cairn, ada, bob):
    room = await shared_room(ada, bob)
    await bob.now()
    (secret,) = await ada.say(room, "SECRET")
    await compact(cairn, ada, room, secret)
    (await redact(ada, room, secret)).ok()
    assert "SECRET" not in json.dumps(await bob.sync(100))


@pytest.mark.parametrize("since_then", ["nothing", "a redaction", "a lapsed lease"])
async def test_an_answer_that_came_too_late_for_its_sync(monkeypatch, since_then):
    kept, fresh = [News("!a", [b"SECRET"])], [News("!a", [b"redacted"])]
    shard = SlowShard(monkeypatch, kept)
    assert not (await shard.harvest()).joined
    shard.news, shard.is_leased = fresh, since_then != "a lapsed lease"
    if since_then == "a redaction":
        shard.push(Stale(3, is_redacted=True))
    news = [excerpt.news for excerpt in (await shard.answered()).joined]
    assert news == (kept if since_then == "nothing" else fresh)


async def test_a_repeated_request_waits_for_the_fronts_like_the_first(tmp_path, monkeypatch):
    def send_twice(shard):
        request = (new_room(shard).room_id, ADA, "phone", "send", "1", "org.example", b"{}")
        first, waits = sending.send_message(shard, *request), []
        monkeypatch.setattr(type(shard), "await_effects", lambda _: waits.append(True))
        return sending.send_message(shard, *request) == first, waits

    async with LocalCluster(tmp_path) as local:
        assert await local.on_shard(0, send_twice) == (True, [True])


@pytest.mark.parametrize("is_compacted", [False, True])
async def test_edits_from_before_and_after_the_redaction(cairn, ada, bob, is_compacted):
    room = await shared_room(ada, bob)
    (target,) = await ada.say(room, "original")

    async def relate(kind, body):
        link = {"m.relates_to": {"rel_type": kind, "event_id": target}, "m.new_content": {}}
        await ada.send(room, {"msgtype": "m.text", "body": body} | link)

    await relate("m.replace", "SECRET")
    await relate("m.thread", "reply")
    if is_compacted:
        await compact(cairn, ada, room, target)
        await relate("m.thread", "reply")
    (await redact(ada, room, target)).ok()
    await relate("m.replace", "SECRET")
    reader = Device(cairn.client_url, bob.access_token)
    for rest, bodies in (("", {"reply"}), ("?recurse=true", {"reply"}), ("/m.replace", set())):
        chunk = reader.ok("GET", f"/_matrix/client/v1/rooms/{room}/relations/{target}{rest}")[
            "chunk"
        ]
        assert {event["content"]["body"] for event in chunk} == bodies
