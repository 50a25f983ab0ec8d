"""With the budget full, `POST /refresh` is refused as a write, so a member whose access token
runs out can no longer read.
"""

import time

from tests.known_bugs.rigs.basics import until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.web import call


@known_bug("refresh-when-full")
def test_full_budget_blocks_refresh(world):
    server = world.up(
        "server", "--budget", "100MB", "--shards", 2, settings={"sessions.refresh_after": "5s"}
    )
    writer, alice = (
        Member(server, "writer"),
        Member(server, "alice", password="a long password", refresh_token=True),
    )
    writer.fill([writer.room()], 600, 60_000)
    if not CONTROL:
        # No message is old enough to go, so it is full for a day.
        server.must("budget", "set", "20MB", "--yes")
    time.sleep(15)
    assert CONTROL or until(lambda: server.budget()["refusing"] == "sends and uploads", 60), (
        "the budget is not full"
    )
    assert alice.ask("GET", "/sync?timeout=0")[0] == 401, "the token has not run out"
    began = time.monotonic()
    status, reply = call(
        server.port,
        "POST",
        "/_matrix/client/v3/refresh",
        {"refresh_token": alice.login["refresh_token"]},
    )
    waited_s = time.monotonic() - began
    login = {
        "type": "m.login.password",
        "identifier": {"type": "m.id.user", "user": "alice"},
        "password": "a long password",
    }
    print(
        "a new login with the password:",
        call(server.port, "POST", "/_matrix/client/v3/login", login)[0],
    )
    print(
        f"expected: /refresh gives 200; got: {status} after {waited_s:.0f} s "
        f"{reply.get('error', '')}"
    )
    bug_if(status != 200)
