"""A member asks for thumbnails of a progressive JPEG with 1,500 extra scans."""

import io
import itertools

from PIL import Image

from tests.known_bugs.steps import begin, upload
from tests.moderation.moderating import newcomer


def picture(side, **options):
    Image.new("L", (side, side)).save(data := io.BytesIO(), "JPEG", **options)
    return data.getvalue()


def thumbnail(medium, side):
    return f"/_matrix/client/v1/media/thumbnail/{medium}?width={side}&height={side}"


def test_another_members_thumbnail_is_made(world):
    home = world.cairn()
    world.start()
    odd, other = newcomer(home), newcomer(home)
    plain = picture(5600, progressive=True)
    last_scan = plain[plain.rindex(b"\xff\xda") : -2]
    heavy = plain[:-2] + last_scan * 1500 + plain[-2:]
    copies = [upload(odd, heavy, "image/jpeg") for _ in range(3)]
    for medium, side in itertools.product(copies, (32, 96, 240, 480, 600)):
        begin(world, odd, "GET", thumbnail(medium, side))
    for _ in range(10):
        avatar = upload(other, picture(400), "image/jpeg")
        assert other.ask("GET", thumbnail(avatar, 96), timeout=15)[0] == 200
