"""`media.max_age` deletes a room's current avatar.

`media.max_age` deletes a room's current avatar. In the control: the file is also its uploader's own
avatar.
"""

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.graphs import Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.known_bugs.rigs.members import download_path
from tests.known_bugs.rigs.web import call


@known_bug("avatars-deleted")
def test_k14_room_avatar_deleted(world):
    home = world.cairn(shards=2, budget="1GB").start()
    alice = Local(home)
    room = alice.own_room()
    avatar, other = (
        call(home.port, "POST", "/_matrix/media/v3/upload", body, alice.token)[1]["content_uri"]
        for body in (b'{"a": 1}', b'{"b": 2}')
    )
    alice.ok("PUT", f"/rooms/{q(room.id)}/state/m.room.avatar/", {"url": avatar})
    if CONTROL:
        alice.ok("PUT", f"/profile/{q(alice.id)}/avatar_url", {"avatar_url": avatar})

    def download(uri):
        return alice.ask("GET", download_path(uri))[0]

    need(download(avatar) == download(other) == 200, "the uploads")
    home.stop()  # The hourly sweep also runs at a start.
    home.settings["media.max_age"] = "1s"
    home.start()
    need(until(lambda: download(other) == 404, 100), "nothing expired")
    until(lambda: download(avatar) != 200, 5)
    need(alice.state(room)["m.room.avatar", ""]["content"]["url"] == avatar, "the room's state")
    print(
        "expected: 200 for the file that the room's m.room.avatar names\ngot:     ",
        download(avatar),
    )
    bug_unless(download(avatar) == 200)
