"""A pusher's rounds, against a gateway that takes only what the test lets it."""

import asyncio

import pytest
from aiohttp import web

from tests.client.test_push import add_pusher
from tests.client.test_sync import shared_room
from tests.rigs.waiting import eventually


class Gateway:
    def __init__(self):
        self.url, self.taken, self.refused = "", [], []
        self.takes = lambda notification: True

    async def notify(self, request):
        notification = (await request.json())["notification"]
        is_taken = self.takes(notification)
        (self.taken if is_taken else self.refused).append(notification)
        return web.json_response({"rejected": []}, status=200 if is_taken else 502)

    async def shows(self, badge):
        await eventually(lambda: self.taken and self.taken[-1]["counts"]["unread"] == badge, 60)


def ids(notifications):
    return [each.get("event_id") for each in notifications]


@pytest.fixture
async def gateway():
    gateway, application = Gateway(), web.Application()
    application.router.add_post("/_matrix/push/v1/notify", gateway.notify)
    runner = web.AppRunner(application)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    gateway.url = f"http://127.0.0.1:{runner.addresses[0][1]}/_matrix/push/v1/notify"
    yield gateway
    await runner.cleanup()


async def test_a_notification_does_not_wait_for_the_retry_of_another(ada, bob, gateway):
    room = await shared_room(ada, bob)
    (await add_pusher(bob, gateway.url, bob.user_id)).ok()
    gateway.takes = lambda each: each["content"]["body"] != "refused"
    await ada.say(room, "refused")
    await eventually(lambda: len(gateway.refused) >= 3, 60)  # The next try is 16 s away.
    tries = len(gateway.refused)
    # Each follows the one before, so waiting for retries would take a try for each.
    for _ in range(3):
        (later,) = await ada.say(room, "later")
        await eventually(lambda later=later: later in ids(gateway.taken), 60)
    assert len(gateway.refused) - tries < 2
    assert len(gateway.taken) == 3


async def test_the_badge_falls_if_what_is_owed_is_read(ada, bob, gateway):
    rooms = [await shared_room(ada, bob) for _ in range(2)]
    (await add_pusher(bob, gateway.url, bob.user_id)).ok()
    gateway.takes = lambda each: each.get("room_id") != rooms[0]
    (owed,) = await ada.say(rooms[0], "refused")
    await eventually(lambda: gateway.refused)
    await ada.say(rooms[1], "taken")
    await gateway.shows(2)
    await bob.act(rooms[0], "receipt", "m.read", owed)
    await gateway.shows(1)


async def test_a_pusher_that_starts_afresh_knows_what_the_phone_shows(start_cairn, enrol, gateway):
    server = await asyncio.to_thread(start_cairn)
    ada, bob = await enrol(server, "ada"), await enrol(server, "bob")
    room = await shared_room(ada, bob)
    (await add_pusher(bob, gateway.url, bob.user_id)).ok()
    (message,) = await ada.say(room, "hello")
    await gateway.shows(1)
    gateway.takes = lambda _: False
    await bob.act(room, "receipt", "m.read", message)
    await eventually(lambda: gateway.refused)
    await asyncio.to_thread(server.stop)
    gateway.takes = lambda _: True
    await asyncio.to_thread(server.start)
    await gateway.shows(0)


async def test_an_invite_names_its_room_and_sender(ada, bob, gateway):
    await ada.call("PUT", "profile", ada.user_id, "displayname", body={"displayname": "Ada"})
    (await add_pusher(bob, gateway.url, bob.user_id)).ok()
    await ada.create_room(name="Kiln", invite=[bob.user_id])
    (pushed,) = await eventually(lambda: gateway.taken)
    assert (pushed["room_name"], pushed["sender_display_name"]) == ("Kiln", "Ada")
