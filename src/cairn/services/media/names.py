"""Naming media, and finding the shard that has one.

One of our media IDs begins with the index of its uploader's shard. So the commit that stores a
chunk also charges it to the uploader's quota.
"""

import re
import secrets
from dataclasses import dataclass

from cairn.accounts.media.files import shard_of_medium
from cairn.cluster.front import Front
from cairn.protocol.errors import invalid_param
from cairn.protocol.identifiers import is_server_name

_MEDIA_ID = re.compile(r"[A-Za-z0-9_-]{1,255}")


@dataclass(frozen=True, slots=True)
class Medium:
    server: str
    media_id: str
    shard: int

    @property
    def key(self) -> str:
        return f"{self.server}/{self.media_id}"

    @property
    def uri(self) -> str:
        return f"mxc://{self.key}"


def new_medium(front: Front, uploader: str) -> Medium:
    shard = front.cluster.shard_of(uploader)
    return Medium(front.server_name, f"{shard:02x}{secrets.token_hex(14)}", shard)


def medium_named(front: Front, server: str, media_id: str) -> Medium:
    if not is_server_name(server) or not _MEDIA_ID.fullmatch(media_id):
        raise invalid_param("That is not a server name and a media ID")
    shard = shard_of_medium(f"{server}/{media_id}", front.server_name, front.cluster.shard_count)
    return Medium(server, media_id, shard)
