"""A quarantine hides copies for just as long as it lasts."""

import io
import json

from PIL import Image

from tests.moderation.moderating import ADMIN, Operator, newcomer
from tests.move.moving_rig import patched_program
from tests.rigs.web import raw


def upload(member, data):
    reply = raw(member.server.port, "POST", "/_matrix/media/v3/upload", data, member.headers)[1]
    return json.loads(reply)["content_uri"].removeprefix("mxc://")


def status_of(member, medium):
    path = f"/_matrix/client/v1/media/download/{medium}"
    return raw(member.server.port, "GET", path, None, member.headers)[0]


def test_copies_are_hidden_from_the_first_fetch_until_the_last_lifting(world):
    home, away = world.cairn(), world.cairn()
    world.start()
    operator, member = Operator(home), newcomer(home)
    one, two, copy = (upload(each, b"abuse") for each in (member, member, newcomer(away)))
    for medium in one, two:
        operator.ok("POST", f"{ADMIN}/v1/media/quarantine/{medium}", {})
    operator.ok("DELETE", f"{ADMIN}/v1/media/{two}")
    statuses = [status_of(member, copy)]
    for medium in one, two:
        operator.ok("POST", f"{ADMIN}/v1/media/unquarantine/{medium}", {})
        statuses.append(status_of(member, copy))
    assert statuses == [404, 404, 200]


AS_IN_FORMAT_5 = """
import os
from cairn.accounts.media import writing
def list_file(shard, medium, variant, file, real=writing.list_file):
    file.digest = b"" if os.path.exists({marker!r}) else file.digest
    real(shard, medium, variant, file)
writing.list_file = list_file
"""


def test_copies_that_were_stored_with_no_digest_are_hidden_too(world, tmp_path):
    def statuses(medium):
        path = f"/_matrix/client/v1/media/thumbnail/{medium}?width=32&height=32"
        return raw(home.port, "GET", path, None, member.headers)[0], status_of(member, medium)

    def picture(colour):
        Image.new("RGB", (64, 64), colour).save(encoded := io.BytesIO(), "PNG")
        headers = member.headers | {"Content-Type": "image/png"}
        reply = raw(home.port, "POST", "/_matrix/media/v3/upload", encoded.getvalue(), headers)[1]
        return json.loads(reply)["content_uri"].removeprefix("mxc://")

    (marker := tmp_path / "old").touch()
    code = AS_IN_FORMAT_5.format(marker=str(marker))
    home = world.cairn(program=patched_program(tmp_path / "program", code))
    world.start()
    operator, member = Operator(home), newcomer(home)
    named, copy, other = map(picture, ("red", "red", "blue"))
    assert statuses(copy) == statuses(other) == (200, 200)
    marker.unlink()
    operator.ok("POST", f"{ADMIN}/v1/media/quarantine/{named}", {})
    assert (statuses(copy), statuses(other)) == ((404, 404), (200, 200))
    operator.ok("POST", f"{ADMIN}/v1/media/unquarantine/{named}", {})
    assert statuses(copy) == (200, 200)
