"""The state that one member adds has a bound, however long they take."""

from urllib.parse import quote

from cairn.services.accounts.state_allowance import (
    SPENT,
    charge_state,
    has_room_for_state,
    spend_on_join,
)
from sim.clients import Client
from sim.remote.federation import Federation
from sim.scenarios.abusers import junk
from sim.target import Target
from tests.budget.test_floods import rename
from tests.budget.test_governor import until
from tests.federation.scenes import Scene
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, new_room

MB = 1_000_000
FAR = "@far:far.test"


async def test_a_member_whose_state_is_at_the_bound_can_add_none_in_any_way(start_cairn):
    """A lowered budget stands for the months that it takes to get there."""
    server = start_cairn(budget="200MB", settings={"limits.rate": "true"})
    ada, eve = [await Client(Target.of(server)).register(name) for name in ("ada", "eve")]
    path = f"/rooms/{quote(room := await eve.create_room())}"
    await ada.join(room)
    for number in range(40):
        await eve.set_state(room, f"x{number}", junk())
    server.run("budget", "set", "20MB", "--yes")
    server.stop()
    server.start()
    http, bearer = Target.of(server).connect(0), f"Bearer {eve.access_token}"
    target = b'{"user_id":"%b"}' % ada.user_id.encode()
    for method, ending, body in (
        ("PUT", f"{path}/state/y", {}),
        ("POST", "/createRoom", {}),
        ("POST", f"{path}/upgrade", {"new_version": "12"}),
        ("POST", f"{path}/invite", {"user_id": ada.user_id}),
        ("POST", f"{path}/join", {}),
        ("PUT", f"/profile/{eve.user_id}/displayname", {"displayname": "e"}),
    ):
        reply = await eve.request(method, ending, body)
        assert (reply.status, "one member may" in reply.json()["error"]) == (403, True)
    await ada.create_room()
    for verb in "kick", "leave":  # At most they wait for the allowance that is regained.
        reply = await http.request("POST", f"/_matrix/client/v3{path}/{verb}", target, bearer)
        assert reply.status in (200, 429)


async def test_a_member_far_past_the_bound_can_moderate_and_be_reset(start_cairn, authority):
    """She was the last to leave a flooded room, and then the budget was lowered."""
    server = start_cairn(budget="200MB", settings={"limits.rate": "true"})
    ada, eve = [await Client(Target.of(server)).register(name) for name in ("ada", "eve")]
    path = f"/rooms/{quote(room := await eve.create_room())}"
    await ada.join(room)
    spam = await ada.send(room, junk(100))
    with Federation(authority.issue(), Target.of(server)) as peers:
        scene = await Scene.set(eve, peers)
        for _ in range(22):
            assert not await scene.link.send([rename(scene) for _ in range(5)])
        (await eve.request("POST", f"/rooms/{quote(scene.room.id)}/leave", {})).ok()
    await until(lambda: "MB of state" in server.run("budget", "member", eve.user_id).stdout)
    server.run("budget", "set", "20MB", "--yes")
    server.stop()
    server.start()
    assert (await eve.request("POST", "/createRoom", {})).status == 403
    (await eve.request("PUT", f"{path}/redact/{quote(spam)}/1", {})).ok()
    for verb in "kick", "ban", "unban", "leave":
        (await eve.request("POST", f"{path}/{verb}", {"user_id": ada.user_id})).ok()

    assert "no such user" in server.run("budget", "member", "eve", "--reset", check=False).stderr
    server.run("budget", "member", eve.user_id, "--reset")
    await eve.create_room()


async def test_only_removals_use_up_what_a_member_may_spend_on_removals(tmp_path):
    def ban(shard):
        room = new_room(shard)
        for number in range(25):
            with room.writing():
                content = {"membership": "ban", "reason": "x" * 60_000}
                room.send(ADA, "m.room.member", content, f"@{number}:far.test")
            shard.pause()
        shard.await_effects()

    async with LocalCluster(tmp_path, shards=1, budget=10 * MB) as local:
        await local.call(charge_state, ADA, 5 * MB)
        assert await local.call(has_room_for_state, ADA, 300, True)
        await local.on_shard(0, ban)
        assert not await local.call(has_room_for_state, ADA, 300, True)


async def test_a_join_is_charged_once_however_often_it_is_tried(tmp_path):
    async with LocalCluster(tmp_path, shards=1, budget=100 * MB) as local:
        for _ in range(3):
            assert await local.call(spend_on_join, ADA, "!a", 6 * MB)
        await local.reopen(0)
        assert not await local.call(spend_on_join, ADA, "!b", 6 * MB)
        assert await local.call(spend_on_join, ADA, "!c", 3 * MB)
        assert not await local.call(has_room_for_state, ADA, 2 * MB, False)
        assert await local.call(has_room_for_state, ADA, 2 * MB, True)


async def test_a_member_cannot_leave_behind_one_flooded_room_after_another(tmp_path):
    def flood_and_leave(shard):
        room = new_room(shard, name=str(len(answers)))
        far = Branch(room)
        for number in range(15):
            content = {"membership": "join", "more": str(number % 10) * 60_000}
            with room.writing():
                room.receive(far.event(FAR, "m.room.member", content, FAR))
            shard.pause()
        with room.writing():
            room.send(ADA, "m.room.member", {"membership": "leave"}, ADA)

    answers = []
    async with LocalCluster(tmp_path, shards=1, budget=10 * MB) as local:
        for _ in range(3):
            await local.on_shard(0, flood_and_leave)
            answers.append(await local.call(has_room_for_state, ADA, 0, False))
        assert answers == [True, True, False]
        assert await local.on_shard(0, lambda shard: SPENT.get(shard, ADA)) < 1.02 * MB
