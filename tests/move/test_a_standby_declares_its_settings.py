"""A node that is down at the handover must not count as one that keeps everything."""

from cairn.cli.connect import with_access
from cairn.cluster.budget.agreed import UNKNOWN, declarations
from cairn.cluster.directory import VIEW_SPAN, parse_view
from tests.move.moving_rig import in_thread, move, start_pair
from tests.rigs.waiting import eventually


async def read_declarations(access):
    (rows,) = await access.log.read([VIEW_SPAN])
    return list(declarations(parse_view(rows)).values())


async def test_they_are_known_before_any_data_arrives_and_after(start_cairn):
    async def are_known():
        declared = await in_thread(with_access, new.data, read_declarations)
        return declared and UNKNOWN not in declared

    old, new = await start_pair(start_cairn, {"shards": 2})
    await eventually(are_known, 60)
    await move(old, "start", "--to", new.data)
    assert await are_known()
