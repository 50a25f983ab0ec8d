"""Making thumbnails. These functions are slow, and run in threads."""

import io
from dataclasses import dataclass

from PIL import Image, ImageOps

from cairn.protocol.errors import MatrixError, too_large

FORMATS = ("PNG", "JPEG", "GIF", "WEBP")
"""Pillow reads dozens more, with decoders that have seen far less hostile input."""
JPEG_QUALITY = 85
_UNREADABLE = (OSError, ValueError, SyntaxError, EOFError)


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


def not_an_image() -> MatrixError:
    return MatrixError(400, "M_UNKNOWN", "Only PNG, JPEG, GIF and WebP images have thumbnails")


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
            is_photo = image.format == "JPEG"
            small = _shrunk(image, shape)
    except Image.DecompressionBombError:
        raise too_large(f"Images of over {max_pixels} pixels get no thumbnails") from None
    except _UNREADABLE:
        raise not_an_image() from None
    encoded = io.BytesIO()
    small.save(encoded, "JPEG" if is_photo else "PNG", quality=JPEG_QUALITY)
    return encoded.getvalue(), "image/jpeg" if is_photo else "image/png"


def _shrunk(image: Image.Image, shape: Shape) -> Image.Image:
    # A JPEG can be decoded at a fraction of its size. It may yet be turned on its side.
    side = max(shape.width, shape.height)
    image.draft(None, (side, side))
    ImageOps.exif_transpose(image, in_place=True)
    image = image.convert("RGBA" if image.has_transparency_data else "RGB")
    image.info.clear()
    if shape.method == "crop":
        side = min(side, *image.size)
        return ImageOps.fit(image, (side, side), Image.Resampling.LANCZOS)
    image.thumbnail((shape.width, shape.height), Image.Resampling.LANCZOS)
    return image
