"""A front that takes a shard's pushers up again must start them."""

import asyncio

from cairn.cluster.duties import Duties
from cairn.cluster.front import Front
from cairn.services.push.notifier import Notifier
from cairn.services.push.pushers import PUSHERS, Pusher
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually


async def test_though_their_list_came_just_after_it_had_given_them_up(tmp_path, monkeypatch):
    async def serve(self, user_id, pusher_id):
        served.append(user_id)

    served, pusher = [], Pusher("app", "key", "PHONE", 0, "", b"{}")
    monkeypatch.setattr(Notifier, "_serve", serve)
    monkeypatch.setattr(Duties, "add", lambda *_: None)
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, lambda shard: PUSHERS.put(shard, "@ada:a.test", value=[pusher]))
        cluster, _ = local.add_front()
        front = Front("f", local.server_name, tmp_path / "key", local.settings, cluster)
        notifier = Notifier(front)
        duty = front.tasks.spawn(notifier._follow(0))
        while not notifier._feed._starting:
            await asyncio.sleep(0)
        (asking,) = notifier._feed._starting.values()
        duty.cancel()
        await asking
        assert not served

        front.tasks.spawn(notifier._follow(0))
        try:
            assert await eventually(lambda: served) == ["@ada:a.test"]
        finally:
            front.stop()
