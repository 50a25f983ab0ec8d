"""What the federation tests share."""

import asyncio
from dataclasses import dataclass
from urllib.parse import quote

from cairn.cluster.shard.budget_classes import EVERYONE, OUTBOUND
from cairn.federation.send.front.sender import ACKNOWLEDGE_INTERVAL_S
from sim.clients import Client
from sim.remote.link import Link
from sim.remote.room import Room
from sim.remote.server import RemoteServer
from tests.operations.watching import ADMIN, ask, operator_token
from tests.rigs.waiting import eventually

COMPACTED = "coop.kettleworth.compacted"


def text(body):
    return {"msgtype": "m.text", "body": str(body)}


def crash(cairn):
    """Kill every node and start it again."""
    nodes = cairn.nodes()
    cairn.kill(*nodes)
    cairn.restart(*nodes)


async def outbound_log_is_trimmed(cairn):
    """Wait until only debts remain. The shards count their logs when a sender next reports."""

    async def is_empty():
        path, token = f"{ADMIN}/budget/owners", operator_token(cairn)
        answer = await asyncio.to_thread(ask, cairn.client_url, path, token)
        return answer.status == 200 and EVERYONE not in answer.json()[OUTBOUND.name]["owners"]

    await asyncio.sleep(2 * ACKNOWLEDGE_INTERVAL_S)
    await eventually(is_empty)


async def same_state(room_id, *clients, timeout_s=30):
    async def agree():
        states = [await client.state(room_id) for client in clients]
        return all(state == states[0] for state in states) and states[0]

    return await eventually(agree, timeout_s)


async def bodies(client, room_id):
    events = await client.history(room_id)
    return [e["content"]["body"] for e in events if e["content"].get("msgtype") == "m.text"]


@dataclass
class Scene:
    """A room of Cairn's with one scripted server in it."""

    alice: Client
    peer: RemoteServer
    link: Link
    room: Room
    bob: str

    @classmethod
    async def set(cls, alice, peers, name=None, **room_options):
        room_id = await alice.create_room(**room_options)
        peer = await peers.add_server(name)
        link, bob = peers.link(peer), peer.user("bob")
        return cls(alice, peer, link, await link.join(room_id, bob), bob)

    def say(self, body, parents=None, timestamp_ms=None):
        """Bob's next message, which is not sent."""
        signer, content = self.peer.signer, text(body)
        event = self.room.build(
            signer, self.bob, "m.room.message", content, parents=parents, timestamp_ms=timestamp_ms
        )
        self.room.publish(event)
        return event

    def join(self, localpart, parents=None):
        user, content = self.peer.user(localpart), {"membership": "join"}
        event = self.room.build(
            self.peer.signer, user, "m.room.member", content, state_key=user, parents=parents
        )
        self.room.publish(event)
        return event

    def heard(self):
        return [p["content"]["body"] for p in self.peer.pdus if p["type"] == "m.room.message"]

    async def alice_says(self, body):
        """Returns once the peer has it."""
        event_id = await self.alice.send(self.room.id, text(body))
        return await eventually(lambda: self.room.events.get(event_id))


def to_device_edu(sender, message_id, messages):
    content = {"sender": sender, "type": "x", "message_id": str(message_id), "messages": messages}
    return {"edu_type": "m.direct_to_device", "content": content}


async def invite_over_federation(link, room, invite, shown=()):
    body = {"event": invite.pdu, "room_version": str(room.version), "invite_room_state": shown}
    return await link.request("PUT", f"/v2/invite/{quote(room.id)}/{quote(invite.id)}", body)
