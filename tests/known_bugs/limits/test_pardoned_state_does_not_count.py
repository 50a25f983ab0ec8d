"""Random rooms whose false states are corrected in slices, with no excuse for the state events that
this shows. The control has that excuse.
"""

from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rooms import test_gaps_end_as_the_whole_graph as gaps
from tests.rooms.test_gaps_end_as_the_whole_graph import note_lifted  # noqa: F401


@known_bug("pardoned-state-does-not-count")
async def test_every_accepted_event_is_an_extremity_or_behind_one(tmp_path, monkeypatch):
    def audit(story, shard, usual=gaps.Story.audit):
        usual(story, shard)
        if not CONTROL:
            story.lost -= {name for name, e in story.events.items() if e.state_key is not None}
        try:
            usual(story, shard)
        except AssertionError as failure:
            failures.append(failure)

    failures = []
    monkeypatch.setattr(gaps.Story, "audit", audit)
    await gaps.test_also_if_false_states_are_corrected_while_the_room_goes_on(
        tmp_path, monkeypatch, crashes=False
    )
    bug_if(failures)
