"""Another server's file can never be downloaded if its content type is multipart/*, as that of a
saved web page is.

Another server's file cannot be downloaded if its type is multipart/*. In the control: the same
bytes as application/octet-stream.
"""

import json

from tests.known_bugs.rigs.basics import need
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.web import raw


@known_bug("odd-media")
def test_remote_multipart_file(world):
    home, away = world.gated(world.cairn()), world.gated(world.cairn())
    world.start()
    alice, bob = Member(home, "alice"), Member(away, "bob")
    page = (
        b"MIME-Version: 1.0\r\n\r\n--x\r\nContent-Type: text/html\r\n\r\n<p>A saved page</p>\r\n"
        b"--x--\r\n"
    )
    got = {}
    for kind in (
        ["application/octet-stream"]
        if CONTROL
        else ["multipart/related", "multipart/related; boundary=x"]
    ):
        status, reply, _ = raw(
            away.port,
            "POST",
            "/_matrix/media/v3/upload?filename=page.mhtml",
            page,
            bob.headers | {"Content-Type": kind},
        )
        need(status == 200, reply)
        path = "/_matrix/client/v1/media/download/" + json.loads(reply)["content_uri"].removeprefix(
            "mxc://"
        )
        need(
            raw(away.port, "GET", path, None, bob.headers)[:2] == (200, page),
            "the download from its own server",
        )
        status, body, _ = raw(home.port, "GET", path, None, alice.headers)
        got[kind] = "the file" if (status, body) == (200, page) else (status, body[:200])
    verdict("the file", got, set(got.values()) == {"the file"})
