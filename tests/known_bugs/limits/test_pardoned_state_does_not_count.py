"""Random rooms whose gaps close, with no excuse for the events that a gap had soft-failed.
The control has that excuse.
"""

from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rooms import test_gaps_end_as_the_whole_graph as gaps
from tests.rooms.test_gaps_end_as_the_whole_graph import note_lifted  # noqa: F401


@known_bug("pardoned-state-does-not-count")
async def test_every_accepted_event_is_an_extremity_or_behind_one(tmp_path, monkeypatch):
    def audit(story, shard, usual=gaps.Story.audit):
        usual(story, shard)
        with monkeypatch.context() as patch:
            patch.setattr(gaps, "LIFTED", gaps.LIFTED if CONTROL else set())
            try:
                usual(story, shard)
            except AssertionError as failure:
                failures.append(failure)

    failures = []
    monkeypatch.setattr(gaps.Story, "audit", audit)
    await gaps.run_seeds(tmp_path, "1", range(12), lies=False)
    bug_if(failures)
