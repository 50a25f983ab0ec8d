"""A room that is exempt is not compacted by anything that was not told its name."""

import os
import pty
import subprocess
import sys
from pathlib import Path

from cairn.cli.batches import room_path
from cairn.cli.connect import AdminClient
from sim.clients import Client
from sim.target import Target
from tests.budget.test_shares import is_kept


async def chat(cairn, name):
    ada = await Client(Target.of(cairn)).register(name)
    room = await ada.create_room()
    return (
        ada,
        room,
        [await ada.send(room, {"msgtype": "m.text", "body": str(number)}) for number in range(10)],
    )


async def test_an_exemption_holds_against_a_sweep_that_has_begun(cairn):
    ada, room, sent = await chat(cairn, "ada")
    keyboard, terminal = pty.openpty()
    command = [Path(sys.executable).parent / "cairn", "compact", "--keep-newest", "1"]
    with subprocess.Popen(
        [*command, "--dir", cairn.data], stdin=terminal, stdout=terminal, stderr=subprocess.PIPE
    ) as sweep:
        assert any(b"This drops" in line for line in sweep.stderr)
        cairn.run("budget", "room", room, "--exempt")
        os.write(keyboard, b"y\n")
        sweep.communicate()
    os.close(keyboard)
    os.close(terminal)
    assert sweep.returncode == 0
    assert await is_kept(ada, room, sent[0])


async def test_a_misspelt_rule_is_refused_and_lifts_nothing(cairn):
    _, room, _ = await chat(cairn, "bob")
    cairn.run("budget", "room", room, "--exempt")
    status, _ = AdminClient(cairn.data).request(
        "PUT", room_path(room, "retention"), {"exempt": True}
    )
    assert status == 400
    assert cairn.report("budget", "show")["room_rules"][room] == {"is_exempt": True}


async def test_looking_at_a_rule_leaves_it_and_an_alias_names_the_room(cairn):
    ada = await Client(Target.of(cairn)).register("cleo")
    room, alias = await ada.create_room(room_alias_name="lobby"), f"#lobby:{cairn.server_name}"
    cairn.run("budget", "room", alias, "--exempt")
    assert "is exempt" in cairn.run("budget", "room", room).stdout
    assert "is exempt" in cairn.run("budget", "room", alias, "--thaw").stdout
    assert room in cairn.report("budget", "show")["room_rules"]
    assert "follows the budget" in cairn.run("budget", "room", alias, "--reset").stdout
    assert room not in cairn.report("budget", "show")["room_rules"]
