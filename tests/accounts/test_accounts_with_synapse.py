"""Keys, messages, profiles and media between Cairn and an unmodified Synapse."""

import asyncio
import contextlib
import io
import random

import nio
import pytest
from nio.crypto.attachments import decrypt_attachment

from tests.accounts.members import PASSWORD, eventually, register, share_room
from tests.accounts.test_encryption_keys import SIGNING, identity, one_time
from tests.accounts.test_media import picture, thumbnail_size

ENCRYPTION = {"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}


@pytest.fixture(params=["from Cairn", "from Synapse"])
def pair(request, cairn, synapse):
    users = register(cairn), register(synapse)
    return users if request.param == "from Cairn" else users[::-1]


def test_files_cross(pair):
    owner, reader = pair
    data = random.Random(3).randbytes(5 << 20)
    response = reader.download(owner.upload(data, "audio/ogg", filename="é; x.ogg"))
    assert response.content == data
    assert response.headers["Content-Type"] == "audio/ogg"
    assert "%C3%A9%3B%20x.ogg" in response.headers["Content-Disposition"]
    image = owner.upload(picture((1000, 500)), "image/png")
    assert thumbnail_size(reader, image, 96, 96, "crop") == (96, 96)
    assert reader.download(image[:-1] + "_").status_code == 404


def test_profiles_and_keys_cross(pair):
    owner, reader = pair
    owner.ok("PUT", f"/profile/{owner.user_id}/displayname", {"displayname": "Ada"})
    assert reader.ok("GET", f"/profile/{owner.user_id}")["displayname"] == "Ada"
    _, keys = owner.publish_keys()
    owner.ok("POST", "/keys/upload", {"one_time_keys": one_time([1])})
    found = reader.keys_of(owner.user_id)["device_keys"][owner.user_id][owner.device_id]
    assert found["signatures"] == keys["signatures"]
    assert [reader.claim(owner), reader.claim(owner)] == [one_time([1]), {}]


def test_to_device_messages_cross_once_and_in_order(pair):
    sender, reader = pair
    for number in (0, 1, 1, 2):
        messages = {reader.user_id: {"*": {"n": number}}}
        sender.ok("PUT", f"/sendToDevice/test/{number}", {"messages": messages})
    seen = []

    def has_last(reply):
        seen.extend(e["content"]["n"] for e in reply.get("to_device", {}).get("events", []))
        return 2 in seen

    reader.sync_until(has_last)
    assert seen == [0, 1, 2]


def test_changed_devices_and_identities_cross(pair):
    owner, reader = pair
    share_room(owner, reader, initial_state=[ENCRYPTION])
    owner.publish_keys()

    def devices():
        return reader.keys_of(owner.user_id)["device_keys"][owner.user_id].keys()

    def is_told(reply):
        return owner.user_id in reply.get("device_lists", {}).get("changed", [])

    eventually(lambda: devices() == {owner.device_id})
    reader.sync()
    phone = owner.log_in()
    phone.publish_keys()
    reader.sync_until(is_told)
    eventually(lambda: devices() == {owner.device_id, phone.device_id})
    phone.ok("POST", "/logout", {})
    eventually(lambda: devices() == {owner.device_id})
    keys = identity(owner)[3]
    owner.ok("POST", SIGNING, keys)
    eventually(lambda: reader.keys_of(owner.user_id)["master_keys"].get(owner.user_id))


@contextlib.asynccontextmanager
async def encrypting(user, directory):
    """A new matrix-nio device, and the events that it has decrypted."""
    client = nio.AsyncClient(user.url, user.user_id, store_path=str(directory))
    events = []
    client.add_event_callback(lambda _, event: events.append(event), nio.RoomMessage)
    try:
        assert isinstance(await client.login(PASSWORD), nio.LoginResponse)
        await client.keys_upload()
        await client.sync()
        yield client, events
    finally:
        await client.close()


async def say(client, room_id, content):
    reply = await client.room_send(
        room_id, "m.room.message", content, ignore_unverified_devices=True
    )
    assert isinstance(reply, nio.RoomSendResponse), reply


async def sync_until(client, test):
    async with asyncio.timeout(30):
        while not (result := test()):
            await client.sync(500)
            if client.should_query_keys:
                await client.keys_query()
    return result


async def test_nio_exchanges_encrypted_messages_and_files(pair, tmp_path):
    room_id = share_room(*pair, initial_state=[ENCRYPTION])
    async with (
        encrypting(pair[0], tmp_path) as (ada, _),
        encrypting(pair[1], tmp_path) as (bob, got),
    ):

        def knows(device):
            return lambda: device.device_id in ada.device_store[device.user_id]

        await sync_until(ada, knows(bob))
        await say(ada, room_id, {"msgtype": "m.text", "body": "hello"})
        [hello] = await sync_until(bob, lambda: got)
        assert hello.decrypted and hello.body == "hello"

        async with encrypting(pair[1], tmp_path) as (phone, on_phone):
            await sync_until(ada, knows(phone))
            data = b"secret" * 1000
            stored, keys = await ada.upload(io.BytesIO(data), encrypt=True, filesize=len(data))
            file = keys | {"url": stored.content_uri}
            await say(ada, room_id, {"msgtype": "m.file", "body": "notes", "file": file})
            [sent] = await sync_until(phone, lambda: on_phone)
            body = (await phone.download(sent.url)).body
            assert decrypt_attachment(body, sent.key["k"], sent.hashes["sha256"], sent.iv) == data


def test_other_servers_are_not_told_device_names(cairn, synapse):
    phone = register(cairn).log_in(initial_device_display_name="Ada's phone")
    phone.publish_keys()
    found = register(synapse).keys_of(phone.user_id)["device_keys"][phone.user_id]
    assert not found[phone.device_id].get("unsigned")
