"""The same pushes and lies give the same verdicts and extremities at each step, cut or not.

Scrollback is left out, as it fetches nothing for a gap behind the cut.
"""

import pytest

from cairn.cluster.ownership import controller
from tests.oracle import graphs
from tests.rooms import test_gaps_end_as_the_whole_graph as gaps
from tests.rooms.room_rig import finish_corrections, room_of


async def course_of(directory, version, seed, strands, is_cut):
    push, course = gaps.Story.push, []

    def noting(story, event, crosses, shard):
        push(story, event, crosses, shard)
        finish_corrections(shard)
        room = room_of(shard, story.graph)
        records = map(room.events.find, story.events)
        course.append((set(room.extremities), [each and each.verdict for each in records]))

    # A feature's job would judge stranded messages, at no fixed time.
    kept = [job for job in controller.JOBS if job.step.__module__.startswith("cairn.cluster.")]
    with pytest.MonkeyPatch.context() as patch:
        gaps.note_lifted(patch)
        patch.setattr(gaps.Story, "push", noting)
        patch.setattr(gaps.Story, "scroll_back", lambda *_: None)
        patch.setattr(controller, "JOBS", kept)
        if strands:
            patch.setitem(graphs._ACTIONS, graphs.Author._say, 80)
        if not is_cut:
            patch.setattr(gaps, "compact_room", lambda *_: None)
        await gaps.tell_stories(directory / f"{seed}-{is_cut}", version, [seed], True, strands)
    return course


@pytest.mark.parametrize(
    ("version", "strands", "first"),
    [("1", False, 14), ("6", False, 14), ("6", True, 41), ("10", True, 14), ("12", False, 14)],
)
async def test_a_room_that_is_cut_keeps_step_with_one_that_is_not(
    tmp_path, version, strands, first
):
    for seed in range(first, first + 5):
        cut, whole = [await course_of(tmp_path, version, seed, strands, c) for c in (True, False)]
        assert cut == whole, seed
