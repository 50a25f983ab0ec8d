"""Nodes that may fail together."""

import asyncio
from contextlib import nullcontext

import pytest
from click.testing import CliRunner

from cairn.cli.main import main
from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.deployment.zones import require_survivable
from cairn.cluster.roster import NodeEntry, Roster
from tests.node.notes import Notes, healthy, status_when


def init(directory, *options):
    nodes = [f"--node={name}.test" for name in "abcde"]
    arguments = ["init", f"--dir={directory}", "--server-name=cairn.test", "--budget=5GB", *nodes]
    return CliRunner().invoke(main, [*arguments, "--front=f.test", *options])


@pytest.mark.parametrize(
    ("zones", "complaint"),
    [
        ("x=a,b,c y=d z=e", "Zone x would have 3 of the 5"),
        ("x=a,b y=c,d", "Missing: e"),
        ("x=a,b y=c,d z=e,typo", "no node typo"),
        ("x=a,b y=b,c,d z=e", "b cannot be in both x and y"),
        ("x", "such as east=a,b"),
        ("=a", "A zone's name"),
    ],
)
def test_a_bad_layout_is_refused_before_anything_is_made(tmp_path, zones, complaint):
    result = init(tmp_path / "new", *(f"--zone={each}" for each in zones.split()))
    assert result.exit_code
    assert complaint in result.output
    assert not (tmp_path / "new").exists()


def test_two_sites_can_be_accepted(tmp_path):
    assert not init(tmp_path, "--zone=x=a,b,c", "--zone=y=d, e", "--accept-zone-risk").exit_code
    assert Home(tmp_path).read_charter().roster.zones == dict(zip("abcde", "xxxyy", strict=True))


@pytest.mark.parametrize(
    ("before", "after", "is_refused"),
    [
        ("xxyy", "xxyyx", True),  # An eviction can leave the first, with nobody's consent.
        ("xxyz", "xxxz", True),
        ("xxxyy", "xxxy", True),
        ("xxxyy", "xxxyy", False),
        ("xxxyy", "xxxyyz", False),
        ("xxxxyz", "xxxyz", False),
    ],
)
def test_a_risky_layout_may_stay_or_improve_but_not_worsen(before, after, is_refused):
    def roster(zones):
        named = dict(zip("abcdef", zones, strict=False))
        return Roster(1, [NodeEntry(name, name, 1, 2, 3) for name in named], zones=named)

    with pytest.raises(SetupError, match="Zone x") if is_refused else nullcontext():
        require_survivable(roster(after), roster(before))


def test_a_leaving_node_counts_in_its_zone_unless_it_is_dead():
    zones = dict(zip("abcdefg", "xxyyzzx", strict=True))
    nodes = [NodeEntry(name, name, 1, 2, 3, is_leaving=name == "a") for name in zones]
    zones["h"], more = "x", NodeEntry("h", "h", 1, 2, 3)
    with pytest.raises(SetupError, match="Zone x would have 4 of the 8"):
        require_survivable(Roster(2, [*nodes, more], zones=zones), Roster(1, nodes, zones=zones))
    require_survivable(Roster(2, [*nodes, more], nodes[:1], zones=zones))


def is_spread(status):
    zones = {node["name"]: node["zone"] for node in status["nodes"]}
    return status["healthy"] and all(
        seat["standby"] and zones[seat["owner"]] != zones[seat["standby"]]
        for seat in status["placement"]
    )


def spare(status):
    return [zone["name"] for zone in status["zones"] if zone["can_lose"]]


async def test_a_running_cluster_is_given_zones_and_loses_one(start_cairn):
    def run(*arguments, **options):
        return asyncio.to_thread(server.run, *arguments, **options)

    async def refusal(*arguments):
        result = await run("node", *arguments, check=False)
        assert result.returncode
        return result.stderr

    server = start_cairn(nodes=5)
    notes = await Notes(server).register()
    await healthy(server)
    async with notes.writing():
        assert "Zone x" in await refusal("zones", "x=node1,node2,node3", "y=node4,node5")
        await run("node", "zones", "x=node1,node2", "y=node3,node4", "z=node5")
        assert "Missing: node6" in await refusal("add", "--yes")
        assert "Zone y would have 3 of the 6" in await refusal("add", "--zone=y", "--yes")
        assert "Zone x would have 2 of the 4" in await refusal("remove", "node5", "--yes")
        await status_when(server, lambda status: is_spread(status) and spare(status) == [*"xyz"])
        for node in server.nodes()[2:4]:
            server.kill(node)
        status = await status_when(
            server, lambda status: status["ready"] and sum(n["up"] for n in status["nodes"]) == 3
        )
        assert spare(status) == []
        assert "Zones that it can lose: none" in (await run("status", check=False)).stdout
        await run("node", "zones", "--clear")
        await status_when(server, lambda status: not status["zones"])
    await notes.write()
    await notes.check()
