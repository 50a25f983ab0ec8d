"""A 16-bit grey PNG gets a white thumbnail, and pictures with odd EXIF or a very thin shape get
a 500.

Valid pictures that are a little unusual get a blank thumbnail, or a 500.
"""

import io
import json
import struct

from PIL import Image

from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.servers import RATE_LIMITS
from tests.known_bugs.rigs.web import raw


def encoded(image, kind, **options):
    image.save(data := io.BytesIO(), kind, **options)
    return data.getvalue()


def exif(*entries):
    return (
        b"Exif\0\0II*\0\x08\0\0\0"
        + struct.pack("<H", len(entries))
        + b"".join(struct.pack("<HHI4s", *e) for e in entries)
        + bytes(4)
    )


@known_bug("odd-media")
def test_odd_pictures_get_bad_thumbnails(world):
    cairn = world.serve(RATE_LIMITS)
    alice, wrong, grey = (
        Member(cairn, "alice"),
        [],
        lambda size: Image.new("RGB", size, (64, 64, 64)),
    )
    turned, resolution_as_text = (0x112, 3, 1, b"\6\0\0\0"), (0x11A, 2, 3, b"72\0\0")
    pictures = {
        "a 16-bit grey PNG": encoded(
            Image.new("L", (200, 200), 64) if CONTROL else Image.new("I;16", (200, 200), 0x4040),
            "PNG",
        ),
        "a turned JPEG whose EXIF has its resolution as text": encoded(
            grey((200, 100)), "JPEG", exif=exif(turned, *[resolution_as_text] * (not CONTROL))
        ),
        "a PNG with a cut-off EXIF block": encoded(
            grey((200, 100)), "PNG", exif=exif(turned) if CONTROL else b"Exif\0\0II*\0"
        ),
        "a PNG of 20,000 by 1": encoded(grey((20_000, 1000 if CONTROL else 1)), "PNG"),
    }
    for name, data in pictures.items():
        Image.open(io.BytesIO(data)).load()  # Each can be decoded.
        status, reply, _ = raw(
            cairn.address,
            "POST",
            "/_matrix/media/v3/upload",
            data,
            alice.headers | {"Content-Type": "image/jpeg" if "JPEG" in name else "image/png"},
        )
        assert status == 200, reply
        path = (
            f"/_matrix/client/v1/media/thumbnail/{json.loads(reply)['content_uri'][6:]}?width=96&"
            f"height=96&method=scale"
        )
        status, small, _ = raw(cairn.address, "GET", path, None, alice.headers)
        shade = (
            Image.open(io.BytesIO(small)).convert("L").getpixel((0, 0)) if status == 200 else None
        )
        print(f"{name}: expected 200 and a shade of about 64, got {status} and {shade}")
        if status != 200 or abs(shade - 64) > 8:
            wrong.append(f"{name}: {status}, shade {shade}")
    bug_if(wrong)
