"""A random room in which the compacted twin does not pardon a state event that the other does.
The control has another seed.
"""

from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rooms import test_room_twin as twins


@known_bug("cut-drops-pardonable-event")
async def test_twins_pardon_the_same_state_events(tmp_path, monkeypatch):
    def check(*arguments, usual=twins.check_pardons):
        try:
            usual(*arguments)
        except AssertionError as failure:
            failures.append(failure)

    failures = []
    monkeypatch.setattr(twins, "check_pardons", check)
    await twins.run_seeds(tmp_path, "6", [350 if CONTROL else 351])
    bug_if(failures)
