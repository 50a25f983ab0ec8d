"""A bridge on mautrix that answers each encrypted message. It runs in mautrix's own environment.

Arguments: the server's URL and name, the registration file, the port, and `sync` or `appservice`,
which is how it gets its keys.
"""

import asyncio
import json
import logging
import sys
from pathlib import Path

from mautrix.appservice import AppService
from mautrix.appservice.state_store import ASStateStore
from mautrix.client import Client
from mautrix.client.state_store import MemoryStateStore
from mautrix.crypto import MemoryCryptoStore, OlmMachine
from mautrix.types import EventType, LoginType


class Rooms(MemoryStateStore, ASStateStore):
    def __init__(self):
        MemoryStateStore.__init__(self)
        ASStateStore.__init__(self)

    async def find_shared_rooms(self, user_id):
        return list(self.members)


async def main(url, server_name, file, port, mode):
    fields, rooms = json.loads(Path(file).read_text()), Rooms()
    names = (fields[name] for name in ("as_token", "hs_token", "sender_localpart", "id"))
    is_pushed = mode == "appservice"
    options = {"ephemeral_events": True, "encryption_events": is_pushed}
    service = AppService(url, server_name, *names, state_store=rooms, **options)
    await service.start("127.0.0.1", int(port))
    puppet = service.intent.user(f"@{fields['id']}_bob:{server_name}")
    await puppet.ensure_registered()
    await service.ping_self()

    store = MemoryCryptoStore("", "pickle")
    client = Client(
        puppet.mxid, base_url=url, token=service.as_token, sync_store=store, state_store=rooms
    )
    machine = OlmMachine(client, store, rooms)
    if is_pushed:
        service.otk_handler = machine.handle_as_otk_counts
        service.device_list_handler = machine.handle_as_device_lists
        service.to_device_handler = machine.handle_as_to_device_event
        await client.create_device_msc4190("BRIDGE", "Bridge")
    else:
        assert (await client.get_login_flows()).supports_type(LoginType.APPSERVICE)
        await client.login(login_type=LoginType.APPSERVICE, device_id="BRIDGE", update_hs_url=False)
    await machine.load()
    await machine.share_keys()
    await machine.generate_recovery_key()
    if not is_pushed:
        client.start(None)

    @service.matrix_event_handler
    async def answer(event):
        if event.type == EventType.ROOM_MEMBER and event.state_key == puppet.mxid:
            await puppet.ensure_joined(event.room_id)
            await puppet.get_state(event.room_id)
        elif event.type == EventType.ROOM_ENCRYPTED and event.sender != puppet.mxid:
            room, session = event.room_id, event.content.session_id
            if not await store.has_group_session(room, session):
                await machine.wait_for_session(room, session, timeout=60)
            heard = (await machine.decrypt_megolm_event(event)).content.body
            await store.remove_outbound_group_session(room)
            await machine.share_group_session(room, [event.sender])
            content = {"msgtype": "m.text", "body": f"You said {heard}"}
            sealed = await machine.encrypt_megolm_event(room, EventType.ROOM_MESSAGE, content)
            await puppet.send_message_event(room, EventType.ROOM_ENCRYPTED, sealed)

    print("ready", flush=True)
    await asyncio.Event().wait()


if __name__ == "__main__":
    logging.basicConfig(level=logging.DEBUG)
    asyncio.run(main(*sys.argv[1:]))
