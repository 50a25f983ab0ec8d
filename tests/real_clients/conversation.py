"""Rounds of encrypted talk, in which every device must read what every other sent."""

import asyncio
import os

FILE_BYTES = 100_000


class Conversation:
    def __init__(self, room_id, devices):
        self.room_id = room_id
        self.devices = devices
        self.texts = {}
        self.files = {}

    async def go_round(self, occasion):
        """Each device sends a message and a file under new keys, and each reads them all."""
        addresses = [device.address for device in self.devices]
        self.texts, self.files = {}, {}
        await self._everyone(lambda device: device.await_devices(self.room_id, addresses))
        await self._everyone(lambda device: self._speak(device, occasion))
        await self._everyone(lambda device: self.check(device, self.texts, self.files))
        return self.texts, self.files

    async def check(self, device, texts, files):
        for event_id, text in texts.items():
            try:
                assert await device.read(self.room_id, event_id) == text
            except Exception as error:
                error.add_note(f"{device.name} was reading {text!r}")
                raise
        for event_id, data in files.items():
            is_same = await device.read_file(self.room_id, event_id) == data
            assert is_same, (device.name, event_id)

    async def _speak(self, device, occasion):
        text, data = f"{device.name} {occasion}", os.urandom(FILE_BYTES).hex()
        await device.drop_room_key(self.room_id)
        self.texts[await device.say(self.room_id, text)] = text
        # The Rust crypto may share a key again at a later index, and nio then drops the earlier.
        await device.drop_room_key(self.room_id)
        self.files[await device.send_file(self.room_id, data)] = data

    async def _everyone(self, action):
        await asyncio.gather(*map(action, self.devices))
