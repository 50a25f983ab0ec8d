"""What members and operators see of the budget's classes, on running servers."""

import asyncio
import os
import pty
import subprocess
import sys
from pathlib import Path
from urllib.parse import quote

from sim.clients import Client
from sim.scenarios.abusers import junk
from sim.scenarios.rig import sampling
from sim.target import Target
from tests.move.moving_rig import in_thread, move, refusal, start_pair
from tests.rigs.waiting import eventually

MB = 1_000_000
SMALL = {"processes.fronts": "1", "processes.shard_workers": "1"}


async def media(server, client, method, path, body=b""):
    bearer = f"Bearer {client.access_token}"
    return await Target.of(server).connect().request(method, f"/_matrix/{path}", body, bearer)


async def upload(server, client, size):
    return await media(server, client, "POST", "media/v3/upload", os.urandom(size))


async def is_served(server, client, reply):
    name = reply.json()["content_uri"].removeprefix("mxc://")
    return (await media(server, client, "GET", f"client/v1/media/download/{name}")).status == 200


async def is_kept(client, room, event_id):
    reply = await client.request("GET", f"/rooms/{quote(room)}/event/{quote(event_id)}")
    return reply.status == 200


def at_a_terminal(server, answer, *arguments):
    """The exit code, and what the command said before it acted."""
    ours, theirs = pty.openpty()
    os.write(ours, answer)
    command = [Path(sys.executable).parent / "cairn", *arguments, "--dir", server.data]
    result = subprocess.run(
        command, stdin=theirs, stdout=theirs, stderr=subprocess.PIPE, timeout=60, check=False
    )
    os.close(ours)
    os.close(theirs)
    return result.returncode, result.stderr.decode()


async def test_uploads_are_refused_at_their_share_and_cost_no_message(start_cairn):
    server = start_cairn(budget="100MB", settings=SMALL)
    users = [await Client(Target.of(server)).register(f"u{n}") for n in range(24)]
    room = await users[0].create_room()
    sent = [await users[0].send(room, junk(2000)) for _ in range(30)]
    assert (await upload(server, users[0], 12 * MB)).status == 413

    with sampling(server.disk_bytes, 0.1) as samples:
        replies = await asyncio.gather(*(upload(server, user, 5 * MB) for user in users))
    stored = [user for user, reply in zip(users, replies, strict=True) if reply.status == 200]
    assert {reply.status for reply in replies} == {200, 429}
    assert len(stored) <= 3
    assert max(samples) < 30 * MB
    assert await is_kept(users[0], room, sent[0])
    uploads = server.report("budget", "owners")["uploads"]
    charged = 5 * MB + 3 * (4096 + 4 * 256) + 4 * len("application/json")  # Blocks and rows.
    assert uploads["owners"] == {user.user_id: charged + 8 * len(user.user_id) for user in stored}

    heaviest = stored[0].user_id
    assert server.report("budget", "free", heaviest)["freed"] == {}
    freed = server.report("budget", "free", heaviest, "--class", "uploads")["freed"]
    assert freed == {"uploads": uploads["owners"][heaviest]}
    assert heaviest not in server.report("budget", "owners")["uploads"]["owners"]

    async def is_taken():
        return (await upload(server, stored[0], 5 * MB)).status == 200

    await eventually(is_taken, 60)


async def test_uploads_expire_by_age_only_if_asked_and_an_avatar_stays(start_cairn):
    server = start_cairn(settings=SMALL)
    ada = await Client(Target.of(server)).register("ada")
    avatar, photo = await upload(server, ada, 1000), await upload(server, ada, 1000)
    body = {"avatar_url": avatar.json()["content_uri"]}
    await ada.call("PUT", "profile", ada.user_id, "avatar_url", body=body)
    assert await is_served(server, ada, photo)
    server.stop()
    server.settings["media.max_age"] = "0.5s"
    server.start()

    async def has_expired():
        return not await is_served(server, ada, photo)

    await eventually(has_expired, 60)
    assert await is_served(server, ada, avatar)


async def test_history_is_destroyed_at_a_terminal_only_after_a_yes(start_cairn):
    server = start_cairn(budget="2GB", settings=SMALL)
    ada = await Client(Target.of(server)).register("ada")
    room = await ada.create_room()
    sent = [await ada.send(room, junk()) for _ in range(250)]
    assert "minutes or months" in server.run("compact", "--older-than", "6m", check=False).stderr
    for arguments, warning in [
        (("compact", "--keep-newest", "5"), "This drops"),
        (("budget", "room", room, "--keep", "1s"), "events go now"),
        (("budget", "set", "20MB"), "drops the oldest messages"),
    ]:
        code, said = at_a_terminal(server, b"n\n", *arguments)
        assert (code, warning in said, "cannot be undone" in said) == (1, True, True), said
    assert await is_kept(ada, room, sent[0])
    assert at_a_terminal(server, b"y\n", "compact", "--keep-newest", "100")[0] == 0
    assert [await is_kept(ada, room, sent[n]) for n in (0, -50)] == [False, True]
    assert at_a_terminal(server, b"", "compact", "--keep-newest", "5", "--yes")[0] == 0
    assert not await is_kept(ada, room, sent[-50])


async def test_a_standby_stops_at_its_budget_and_takes_over_only_once_it_is_raised(start_cairn):
    old, new = await start_pair(
        start_cairn,
        {"shards": 4, "budget": "1GB", "settings": SMALL},
        {"budget": "30MB", "settings": SMALL},
    )
    ada = await Client(Target.of(old)).register("ada")
    room = await ada.create_room()
    await move(old, "start", "--to", new.data)

    async def is_waiting():
        return any("budget is full" in each for each in (await move(old, "status"))["problems"])

    with sampling(new.disk_bytes, 0.1) as samples:
        sent = [await ada.send(room, junk()) for _ in range(800)]
        await eventually(is_waiting, 60)
    assert max(samples) <= 30 * MB
    assert "would drop messages" in await refusal(old, "cutover", "--force")
    await in_thread(new.run, "budget", "set", "1GB")
    await move(old, "start", "--to", new.data)
    await move(old, "cutover", "--force")  # The two have different secrets for registration.
    assert await is_kept(ada, room, sent[0])
