"""What the client and federation APIs share in serving a file."""

from urllib.parse import quote

from cairn.accounts.media.files import File
from cairn.api.http import Request
from cairn.protocol.errors import invalid_param
from cairn.services.media.library import DEFAULT_WAIT_MS, Library
from cairn.services.media.names import Medium
from cairn.services.media.thumbnails import Shape, shape_for

_INLINE = {
    "text": "css plain csv",
    "application": "json ld+json",
    "image": "jpeg gif png apng webp avif",
    "video": "mp4 webm ogg quicktime",
    "audio": "mp4 webm aac mpeg ogg wave wav x-wav x-pn-wav flac x-flac",
}
INLINE_TYPES = {f"{kind}/{name}" for kind, names in _INLINE.items() for name in names.split()}
"""https://spec.matrix.org/latest/client-server-api/#serving-inline-content"""


async def requested_file(request: Request, medium: Medium, caller: str | None) -> File:
    wait_ms = request.count("timeout_ms", DEFAULT_WAIT_MS)
    return await request.front.service(Library).original(medium, wait_ms, caller)


async def requested_thumbnail(request: Request, medium: Medium, caller: str | None) -> File:
    wait_ms = request.count("timeout_ms", DEFAULT_WAIT_MS)
    return await request.front.service(Library).thumbnail(medium, _shape(request), wait_ms, caller)


def disposition(file: File, name: str | None = None) -> str:
    """Only types that cannot run a script are shown in place."""
    is_safe = file.content_type.partition(";")[0].strip().lower() in INLINE_TYPES
    kind = "inline" if is_safe else "attachment"
    if not (name := name or file.name):
        return kind
    escaped = quote(name, safe="")
    return (
        f'{kind}; filename="{name}"' if escaped == name else f"{kind}; filename*=utf-8''{escaped}"
    )


def _shape(request: Request) -> Shape:
    width, height = request.count("width", 0), request.count("height", 0)
    method = request.param("method") or "scale"
    if not width or not height or method not in ("crop", "scale"):
        raise invalid_param("A thumbnail needs a width, a height, and a method of crop or scale")
    return shape_for(width, height, method)
