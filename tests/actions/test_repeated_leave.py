"""A client repeats a leave whose effect on the member's own shard is still on its way."""

import asyncio
from types import SimpleNamespace

from cairn.accounts.memberships import membership_in
from cairn.cluster.outbox import OutboxSender, deliver
from cairn.protocol.versions import room_version
from cairn.services.rooms import creation
from cairn.services.rooms.membership import change_membership
from tests.rigs.local import LocalCluster

ADA = "@ada:cairn.test"


async def test_the_last_members_repeat_gets_the_same_event(tmp_path, monkeypatch):
    async def no_profile(*_):
        return {}

    monkeypatch.setattr(creation, "member_profile", no_profile)
    async with LocalCluster(tmp_path) as local:
        front = SimpleNamespace(cluster=local.cluster, server_name="cairn.test")
        front.settings, front.service = local.settings, lambda kind: kind(front)
        room_id = await creation.start_room(front, ADA, room_version("11"), {}, {})
        sender = (await local.shard(room_id)).local(OutboxSender)
        is_held, may_go = asyncio.Event(), asyncio.Event()

        async def hold_deliveries(operation, *arguments, call=sender.cluster.call):
            if operation is deliver:
                is_held.set()
                await may_go.wait()
            return await call(operation, *arguments)

        def leave():
            return asyncio.create_task(change_membership(front, ADA, room_id, ADA, "leave", {}))

        monkeypatch.setattr(sender, "cluster", SimpleNamespace(call=hold_deliveries))
        first = leave()
        await is_held.wait()
        repeat = leave()
        await asyncio.wait([repeat], timeout=0.5)  # A refusal would come in this time.
        may_go.set()
        event_id = await first
        assert await repeat == event_id
        assert (await local.call(membership_in, ADA, room_id)).event_id == event_id
