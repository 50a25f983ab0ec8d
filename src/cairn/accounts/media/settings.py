"""The `media` settings."""

import math
from typing import ClassVar

from cairn.cluster.settings import Age, Section, Size
from cairn.net.networks import parse_networks


class MediaSettings(Section, frozen=True):
    table: ClassVar[str] = "media"

    max_size: Size = Size(50 << 20)
    """The largest file that may be uploaded or fetched from another server."""
    quota: Size = Size(2 << 30)
    """How much one user may have uploaded in all."""
    max_age: Age = Age(0)
    """Uploads older than this are deleted for good. Zero keeps them, as people expect that."""
    max_pixels: int = 32_000_000
    """Larger images get no thumbnails."""
    cache_share: float = 0.1
    """The most of the disk budget that thumbnails and other servers' files may take."""
    cache_age: Age = Age(90 * 86_400)
    """How long such a file is kept after its last use."""
    unauthenticated: bool = False
    """Also serve files to anyone, at the paths that clients used before Matrix 1.11."""
    previews: bool = False
    """Fetch the pages that members' clients ask to preview. Their hosts see this server ask."""
    allow_networks: list[str] | str = ""
    """Private networks that previews, and other servers' links to their files, may lead to.
    Any member can then read the pages there."""

    def __post_init__(self) -> None:
        parse_networks(self.allow_networks)

    def upload_lifetime_s(self) -> float:
        return float(self.max_age) or math.inf
