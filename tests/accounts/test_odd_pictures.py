"""Any picture that can be decoded has a thumbnail that looks like it."""

import io
import struct

import pytest
from PIL import Image, ImageOps

from cairn.services.media.thumbnails import Shape, make_thumbnail

GREY = (64, 64, 64)
TURNED, RESOLUTION_AS_TEXT = (0x112, 3, 1, b"\6\0\0\0"), (0x11A, 2, 3, b"72\0\0")


def encoded(image, kind, **options):
    image.save(data := io.BytesIO(), kind, **options)
    return data.getvalue()


def grey(size, kind, **options):
    return encoded(Image.new("RGB", size, GREY), kind, **options)


def exif(*entries):
    packed = b"".join(struct.pack("<HHI4s", *entry) for entry in entries)
    return b"Exif\0\0II*\0\x08\0\0\0" + struct.pack("<H", len(entries)) + packed + bytes(4)


def thumbnail(data, method="scale"):
    return Image.open(io.BytesIO(make_thumbnail(data, Shape(96, 96, method), 10**7)[0]))


WIDE, DEEP = (200, 100), Image.new("I;16", (200, 100), 0x4040)
PICTURES = {
    "16-bit grey": (encoded(DEEP, "PNG"), (96, 48)),
    "16-bit grey with a clear shade": (encoded(DEEP, "PNG", transparency=64), (96, 48)),
    "text for a number": (grey(WIDE, "JPEG", exif=exif(TURNED, RESOLUTION_AS_TEXT)), (48, 96)),
    "cut-off EXIF": (grey(WIDE, "PNG", exif=b"Exif\0\0II*\0"), (96, 48)),
    "garbage for EXIF": (grey(WIDE, "WEBP", exif=b"garbage!garbage!"), (96, 48)),
    "JPEG with no end marker": (grey(WIDE, "JPEG")[:-2], (96, 48)),
    "JPEG cut short": (grey(WIDE, "JPEG")[:-100], (96, 48)),
    "PNG cut short": (grey(WIDE, "PNG", compress_level=0)[:-9000], (96, 48)),
    "GIF with no trailer": (grey(WIDE, "GIF")[:-2], (96, 48)),
    "PNG with damaged metadata": (
        grey(WIDE, "PNG", dpi=(72, 72)).replace(b"pHYs\0", b"pHYs\1"),
        (96, 48),
    ),
    "flat": (grey((20_000, 1), "PNG"), (96, 1)),
    "narrow": (grey((1, 20_000), "PNG"), (1, 96)),
}


@pytest.mark.parametrize("name", PICTURES)
def test_an_odd_picture_keeps_its_shape_and_shade(name):
    data, size = PICTURES[name]
    assert thumbnail(data).size == size
    for method in ("scale", "crop"):
        corner = thumbnail(data, method).convert("RGBA").getpixel((0, 0))
        assert corner == pytest.approx((*GREY, 255), abs=4)


@pytest.mark.parametrize("orientation", range(10))
def test_every_orientation_is_turned_upright(orientation):
    image = Image.frombytes("RGB", (3, 2), bytes(range(18)))
    data = encoded(image, "PNG", exif=exif((0x112, 3, 1, bytes([orientation, 0, 0, 0]))))
    upright = ImageOps.exif_transpose(Image.open(io.BytesIO(data)))
    assert (thumbnail(data).size, thumbnail(data).tobytes()) == (upright.size, upright.tobytes())


def test_a_photo_that_holds_several_pictures_stays_a_jpeg():
    data = grey(WIDE, "MPO", save_all=True, append_images=[Image.new("RGB", WIDE)])
    assert thumbnail(data).format == "JPEG"
