"""A room that sliding sync sends whole again brings the redactions that the device has missed."""

import pytest

from tests.client.readers import SLIDING


@pytest.mark.parametrize("limits", [(1, None, 1), (1, 0, 1), (1, 1, 2)])
@pytest.mark.parametrize("is_reply_lost", [False, True])
async def test_a_returning_room_has_a_stand_in(ada, limits, is_reply_lost):
    room = await ada.create_room()
    (secret,) = await ada.say(room, "my address")

    async def sync(limit, pos):
        body = {"room_subscriptions": {} if limit is None else {room: {"timeline_limit": limit}}}
        return (await ada.ask("POST", SLIDING, body, pos=pos)).ok()

    def targets(reply):
        return [e["redacts"] for e in reply["rooms"][room]["timeline"] if "redacts" in e]

    pos = (await sync(limits[1], (await sync(limits[0], None))["pos"]))["pos"]
    await ada.call("PUT", "rooms", room, "redact", secret, "1", body={})
    await ada.say(room, *"abc")
    if limits[1] != 1:
        pos = (await sync(limits[1], pos))["pos"]
    for _ in range(1 + is_reply_lost):
        assert targets(reply := await sync(limits[2], pos)) == [secret]
    assert targets(await sync(3, reply["pos"])) == []
