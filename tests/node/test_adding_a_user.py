import fcntl
import subprocess
import sys
import termios
from pathlib import Path

from sim.clients import Client
from sim.target import Target
from tests.rigs.waiting import eventually


async def test_a_name_that_is_taken_while_the_command_waits_stays_its_owners(cairn):
    program = Path(sys.executable).parent / "cairn"
    command = [program, "user", "add", "ada", "--admin", "--dir", cairn.data]
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen(command, **pipes, text=True) as adding:
        adding.stdin.write("another ")
        adding.stdin.flush()
        await eventually(lambda: fcntl.ioctl(adding.stdin, termios.FIONREAD, bytes(4)) == bytes(4))
        ada = await Client(Target.of(cairn)).register("ada")
        said = adding.communicate("password\n")[1]
    assert (adding.returncode, "already exists" in said) == (1, True)
    assert (await ada.request("GET", "/account/whoami")).status == 200


async def test_a_password_is_read_from_a_file_as_editors_save_it(cairn):
    command = [Path(sys.executable).parent / "cairn", "user", "add", "bob", "--dir", cairn.data]
    password = "sésame ouvre-toi"
    refused = subprocess.run(command, input=password.encode("latin-1"), capture_output=True)
    assert b"not UTF-8" in refused.stderr
    subprocess.run(command, input=f"{password}\r\n".encode("utf-8-sig"), check=True)
    identifier = {"type": "m.id.user", "user": "bob"}
    login = {"type": "m.login.password", "identifier": identifier, "password": password}
    assert (await Client(Target.of(cairn)).request("POST", "/login", login)).status == 200
