"""A topic's key is found late, and the topic is then in the state on a fork that has a gap.

In the control the fork is whole.
"""

from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.test_states_before_a_key_came import shows_beside
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug


@known_bug("late-verified-state")
async def test_late_state_shows_on_another_fork(cairn, peers, new_user):  # noqa: F811
    bug_if(await shows_beside(peers, await new_user(cairn), 6, has_gap=not CONTROL))
