"""One encrypting device of matrix-nio, with the same commands as `js/device.mjs`."""

import asyncio
import io

import nio
from nio.crypto.attachments import decrypt_attachment

from tests.real_clients.scripts import PATIENCE_SECONDS


def accepted(reply):
    assert not isinstance(reply, nio.ErrorResponse), reply
    return reply


class NioDevice:
    def __init__(self, store):
        store.mkdir()
        self.client = nio.AsyncClient("", store_path=str(store))
        self.client.add_event_callback(self._keep, nio.Event)
        self._events = {}
        self._syncing = None

    async def sign_in(self, url, user, password):
        self.client.homeserver, self.client.user = url, user
        login = accepted(await self.client.login(password))
        accepted(await self.client.keys_upload())
        wide = {"room": {"timeline": {"limit": 100}}}
        self._syncing = asyncio.create_task(self.client.sync_forever(10_000, wide))
        return [login.user_id, login.device_id]

    async def use_server(self, url):
        self.client.homeserver = url

    async def accept_invitation(self, room_id):
        await self._until(lambda: room_id in self.client.invited_rooms)
        accepted(await self.client.join(room_id))

    async def await_devices(self, room_id, devices):
        def knows_all():
            room, store = self.client.rooms.get(room_id), self.client.device_store
            return room and all(
                user in room.users and not room.users[user].invited and device in store[user]
                for user, device in devices
                if device != self.client.device_id
            )

        await self._until(knows_all)

    async def drop_room_key(self, room_id):
        self.client.invalidate_outbound_session(room_id)

    async def say(self, room_id, body):
        return await self._send(room_id, {"msgtype": "m.text", "body": body})

    async def send_file(self, room_id, hex_data):
        data = bytes.fromhex(hex_data)
        reply, keys = await self.client.upload(io.BytesIO(data), encrypt=True, filesize=len(data))
        file = {**keys, "url": accepted(reply).content_uri}
        return await self._send(room_id, {"msgtype": "m.file", "body": "minutes.bin", "file": file})

    async def read(self, room_id, event_id):
        return (await self._decrypted(event_id)).body

    async def read_file(self, room_id, event_id):
        event = await self._decrypted(event_id)
        data = accepted(await self.client.download(event.url)).body
        return decrypt_attachment(data, event.key["k"], event.hashes["sha256"], event.iv).hex()

    async def close(self):
        if self._syncing:
            self._syncing.cancel()
            await asyncio.wait([self._syncing])
        await self.client.close()

    async def _keep(self, room, event):
        self._events[event.event_id] = event

    async def _send(self, room_id, content):
        reply = await self.client.room_send(
            room_id, "m.room.message", content, ignore_unverified_devices=True
        )
        return accepted(reply).event_id

    async def _decrypted(self, event_id):
        """Between servers a key may come after its message, and nio leaves the retry to us."""

        def attempt():
            event = self._events.get(event_id)
            if not isinstance(event, nio.MegolmEvent):
                return event
            try:
                return self.client.decrypt_event(event)
            except nio.EncryptionError:
                return None

        event = await self._until(attempt)
        assert event.decrypted
        return event

    async def _until(self, probe):
        async with asyncio.timeout(PATIENCE_SECONDS):
            while not (found := probe()):
                assert not self._syncing.done(), self._syncing.exception()
                await asyncio.sleep(0.05)
        return found
