"""Restoring without the IDs of compacted messages, where the budget has no room for them."""

from msgspec.structs import replace

from cairn.backup.blob_files import BlobFiles
from cairn.backup.fitting import fits_whole
from cairn.backup.growing import GrowingCopy
from cairn.backup.points import Point
from cairn.backup.shards import opening_shards, readable
from cairn.cluster.commit.records import encode_record
from cairn.cluster.deployment.home import Charter
from cairn.cluster.sealed.manifest import PARTS
from cairn.cluster.shard.blobs import CATALOGUE
from cairn.cluster.shard.overlay import Writes
from cairn.rooms.gaps.compacted_ids import COMPACTED_IDS

LEFT_OUT = (
    "Some IDs of compacted messages were left out, so a bulk redaction may not reach those "
    "messages. A restore with a larger --budget keeps them."
)


async def with_ids_that_fit(point: Point, files: BlobFiles, charter: Charter) -> Point:
    """As few shards as need be lose all that they have sealed.

    Only an open shard can tell which parts have a room's oldest, and any others would leave a hole.
    """
    prefix = COMPACTED_IDS.prefix
    async with opening_shards(files, None) as opened:
        for index, copy in enumerate(point.shards):
            if fits_whole(point, charter):
                break
            async with opened(index, copy) as replica:
                blobs = [key for key, _ in PARTS.under(readable(replica), prefix)]
            unlisting: Writes = {
                start + blob.removeprefix(prefix): None
                for blob in blobs
                for start in (PARTS.prefix + prefix, CATALOGUE.prefix)
            }
            if unlisting:
                growing, shards = GrowingCopy(index, copy), list(point.shards)
                growing.grow(growing.growth_by([encode_record(unlisting)], copy.head.epoch))
                await growing.store_records(files)
                shards[index] = growing.stored()
                point = replace(point, shards=shards)
    return point
