"""A share that is raised in the settings comes into force only if history has room, or on a yes."""

import pytest

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.directory import VIEW_SPAN, parse_view
from tests.budget.test_governor import MB, NO_MINIMUM, chatter, fetch, member_of, until
from tests.budget.test_shares import SMALL
from tests.move.moving_rig import move, start_pair
from tests.rigs.waiting import eventually


async def test_a_raised_share_cuts_history_only_when_the_operator_accepts(start_cairn):
    settings = {**SMALL, **NO_MINIMUM, "shares.uploads": "0.01"}
    server = start_cairn(budget="60MB", shards=2, settings=settings)
    ada, (room,) = await member_of(server, 1)
    (sent,) = await chatter(ada, [room], 20 * MB, size=40_000)
    access = Access(Home(server.data))

    async def has_governed():
        return b"c/shares" in dict((await access.log.read([VIEW_SPAN]))[0])

    await eventually(has_governed)
    await access.close()
    before = server.report("budget", "show")
    server.stop()
    server.settings["shares.uploads"] = "0.6"
    server.start()

    def report():
        return server.report("budget", "show")

    def capacity(report):
        return report["classes"]["uploads"]["capacity_bytes"]

    assert report()["room_bytes"] > 0.8 * before["room_bytes"]
    assert capacity(report()) == capacity(before)
    await until(lambda: "shares.uploads is still 0.01. It would cut" in str(report()["warnings"]))
    assert (await fetch(ada, room, sent[0])).status == 200

    server.run("budget", "set", "60MB", "--yes")
    await until(lambda: report()["history_since_ms"] is not None)
    assert capacity(report()) > 50 * capacity(before)
    assert "raised share" not in str(report()["warnings"])


async def granted_in(server):
    access = Access(Home(server.data))
    try:
        return parse_view((await access.log.read([VIEW_SPAN]))[0]).granted_shares
    finally:
        await access.close()


async def test_a_yes_leaves_the_shares_on_record(start_cairn):
    """Without a record, the next start would put any raise in force."""
    server = start_cairn(budget="60MB", shards=2, settings=SMALL)
    await eventually(lambda: granted_in(server))
    before = await granted_in(server)
    server.run("budget", "set", "60MB", "--yes")
    assert await granted_in(server) == before


@pytest.mark.parametrize(("budget", "uploads"), [("60MB", 0.01), ("30MB", 0.02)])
async def test_a_move_brings_the_shares_in_force(start_cairn, budget, uploads):
    """Looked at after a rehearsal, as the new governor would soon grant a raise that fits."""
    old, new = await start_pair(
        start_cairn,
        {"budget": "60MB", "shards": 2, "settings": {"shares.uploads": "0.01"}},
        {"budget": budget, "settings": {"shares.uploads": "0.05"}},
    )
    await eventually(lambda: granted_in(old))
    await move(old, "start", "--to", new.data)
    await move(old, "cutover", "--rehearse")
    assert (await granted_in(new)).get("uploads") == uploads
