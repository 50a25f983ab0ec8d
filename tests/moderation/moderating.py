"""An operator who calls the admin API."""

import json
import os
import subprocess

from tests.move.moving_rig import patched_program
from tests.operations.watching import operator_token
from tests.rigs.basics import count, need, until
from tests.rigs.members import Member

ADMIN = "/_synapse/admin"


class Operator(Member):
    def __init__(self, server):
        self.server, self.token = server, operator_token(server)


def newcomer(server, **more):
    return Member(server, f"member{next(count)}", **more)


def new_admin(server):
    admin = newcomer(server)
    Operator(server).ok("PUT", f"{ADMIN}/v1/users/{admin.id}/admin", {"admin": True})
    return admin


def refusal(answer):
    return answer[0], answer[1].get("errcode")


def synadm_for(server, address):
    """Runs the program that `$SYNADM` names, and gives its last reply."""
    config = server.data.with_suffix(".synadm")
    settings = {"user": "operator", "token": operator_token(server), "protocol": "http"}
    settings |= {"base_url": "http://{}:{}".format(*address), "homeserver": server.server_name}
    settings |= {"admin_path": ADMIN, "matrix_path": "/_matrix", "timeout": 90, "format": "json"}
    config.write_text(json.dumps(settings))

    def run(*words):
        command = [os.environ["SYNADM"], "-c", config, "--no-confirm", "-o", "minified", *words]
        said = subprocess.check_output(command, env={"HOME": str(config.parent)})
        return json.loads(said.splitlines()[-1])

    return run


def server_to_fill(world, directory):
    """With a function after which it refuses writes. A flood is only slowed, so the line moves."""
    code = f"""
import os
from cairn.services.budget import policy
if os.path.exists("{directory}/lowered"):
    policy.CLOSES_ABOVE = (0, 0, 0.95)
"""
    server = world.cairn(program=patched_program(directory / "full", code))
    world.start()

    def fill_disk():
        member = newcomer(server)  # It may still make a room before the line is noticed.
        server.stop()
        (directory / "lowered").touch()
        server.start()
        need(until(lambda: "is full" in str(member.ask("POST", "/createRoom", {}))), "a full disk")

    return server, fill_disk
