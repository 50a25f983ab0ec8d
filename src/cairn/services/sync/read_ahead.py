"""Rendering a member's gaps side by side, while their client fills them one after another.

This is for gaps that the front does not hold. Most clients never fill theirs, so nothing is read
until the first request for one comes.
"""

from cairn.cluster.front import Front
from cairn.rooms.client.leaves import grow_leaves
from cairn.rooms.client.news import Viewer
from cairn.services.sync.hub import Hub


def read_ahead(front: Front, viewer: Viewer, room_id: str) -> None:
    """The viewer is filling a gap in this room from its shard."""
    reader = front.service(Hub).readers.get(viewer.user_id)
    if reader is not None and room_id in reader.gaps:
        gaps, reader.gaps = reader.gaps, {}
        for each, (since, through) in gaps.items():
            front.tasks.spawn(front.cluster.call(grow_leaves, each, viewer, since, through))
