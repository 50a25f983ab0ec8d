"""Making thumbnails. These functions are slow, and run beside the event loop."""

import io
import struct
from dataclasses import dataclass

from PIL import ExifTags, Image, ImageFile, ImageOps

from cairn.protocol.errors import MatrixError, too_large

FORMATS = ("PNG", "JPEG", "GIF", "WEBP")
"""Pillow reads dozens more, with decoders that have seen far less hostile input."""
JPEG_QUALITY = 85
_UNREADABLE = (OSError, ValueError, SyntaxError, EOFError, TypeError, struct.error)
_UPRIGHT = {
    2: Image.Transpose.FLIP_LEFT_RIGHT,
    3: Image.Transpose.ROTATE_180,
    4: Image.Transpose.FLIP_TOP_BOTTOM,
    5: Image.Transpose.TRANSPOSE,
    6: Image.Transpose.ROTATE_270,
    7: Image.Transpose.TRANSVERSE,
    8: Image.Transpose.ROTATE_90,
}
"""By EXIF's orientation."""
_DEEP_SHADES = range(1 << 16)

# Browsers show a picture that is cut short or has damaged metadata, so it gets a thumbnail too.
ImageFile.LOAD_TRUNCATED_IMAGES = True


@dataclass(frozen=True, slots=True)
class Shape:
    width: int
    height: int
    method: str

    @property
    def variant(self) -> str:
        return f"{self.width}x{self.height} {self.method}"


_SQUARES = [Shape(side, side, "crop") for side in (32, 96, 256, 512)]
_BOXES = [
    Shape(*box, "scale") for box in ((32, 32), (96, 96), (320, 240), (640, 480), (800, 600))
] + [Shape(1600, 1200, "scale")]


def no_thumbnail(cause: str) -> MatrixError:
    return MatrixError(400, "M_UNKNOWN", f"The file has no thumbnail, as {cause}")


def shape_for(width: int, height: int, method: str) -> Shape:
    """The least standard shape that is large enough. Any size on demand would fill the cache."""
    shapes = _SQUARES + _BOXES if method == "crop" else _BOXES
    return next((s for s in shapes if s.width >= width and s.height >= height), shapes[-1])


def identify(data: bytes) -> tuple[str, int, int] | None:
    """An image's content type, width and height. Only its header is read."""
    try:
        with Image.open(io.BytesIO(data), formats=FORMATS) as image:
            return Image.MIME[str(image.format)], image.width, image.height
    except _UNREADABLE:
        return None
    except Image.DecompressionBombError:
        return None


def make_thumbnail(data: bytes, shape: Shape, max_pixels: int) -> tuple[bytes, str]:
    """The thumbnail and its content type. It is never larger than the image."""
    try:
        with Image.open(io.BytesIO(data), formats=FORMATS) as image:
            if image.width * image.height > max_pixels:
                raise Image.DecompressionBombError
            is_photo = image.format in ("JPEG", "MPO")
            small = _shrunk(image, shape)
    except Image.DecompressionBombError:
        raise too_large(f"Images of over {max_pixels} pixels get no thumbnails") from None
    except _UNREADABLE:
        raise no_thumbnail("it is damaged, or is not a PNG, JPEG, GIF or WebP image") from None
    encoded = io.BytesIO()
    small.save(encoded, "JPEG" if is_photo else "PNG", quality=JPEG_QUALITY)
    return encoded.getvalue(), "image/jpeg" if is_photo else "image/png"


def _shrunk(image: Image.Image, shape: Shape) -> Image.Image:
    # A JPEG can be decoded at a fraction of its size. It may yet be turned on its side.
    side = max(shape.width, shape.height)
    image.draft(None, (side, side))
    image.load()
    turn = _turn_for(image)
    if image.mode == "I;16":
        image = _in_eight_bits(image)
    image = image.convert("RGBA" if image.has_transparency_data else "RGB")
    image.info.clear()
    if turn is not None:
        image = image.transpose(turn)
    if shape.method == "crop":
        side = min(side, *image.size)
        return ImageOps.fit(image, (side, side), Image.Resampling.LANCZOS)
    scale = min(1, shape.width / image.width, shape.height / image.height)
    size = max(1, round(image.width * scale)), max(1, round(image.height * scale))
    # Reducing first is quicker, but would leave nothing of a very thin picture.
    gap = 2.0 if min(size) > 1 else None
    return image.resize(size, Image.Resampling.LANCZOS, reducing_gap=gap)


def _turn_for(image: Image.Image) -> Image.Transpose | None:
    """A picture whose EXIF cannot be read is still a picture."""
    try:
        return _UPRIGHT.get(image.getexif().get(ExifTags.Base.Orientation, 1))
    except _UNREADABLE:
        return None


def _in_eight_bits(grey: Image.Image) -> Image.Image:
    """`convert` would clip the shades instead of scaling them."""
    clear, wide = grey.info.get("transparency"), grey.convert("I")
    wide.info.clear()
    image = wide.point([shade >> 8 for shade in _DEEP_SHADES], "L")
    if clear is not None:
        image.putalpha(wide.point([255 * (shade != clear) for shade in _DEEP_SHADES], "L"))
    return image
