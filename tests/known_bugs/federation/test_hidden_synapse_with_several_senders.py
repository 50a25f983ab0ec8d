"""Three servers catch up a Synapse whose proxy hides what it has stored, and it drops some events.

In the control the proxy hides only `/event`.
"""

from tests.federation.test_backlogs_on_synapse import lost_by_three_servers
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug

HIDDEN = ["/v1/event/"] if CONTROL else ["/v1/event/", "/v1/timestamp_to_event/"]


@known_bug("hidden-synapse", slow=True, strict=False)
def test_hidden_synapse_with_several_senders(world):
    def hide(request):
        return 404 if any(part in request.path for part in HIDDEN) else None

    bug_if(lost_by_three_servers(world, hide))
