"""Other servers fill the strangers' share. One whose join we lack sends an event that must wait
there, and so can send nothing else. In the control the share is empty.
"""

from cairn.cluster.shard.budget_classes import STRANGERS
from cairn.protocol.errors import MatrixError
from tests.federation.test_inbox_trays import errors
from tests.federation.test_passing_faults_give_no_errors import fill, patient_scene, scene
from tests.federation.test_stranded_messages import CAROL, branch_in
from tests.rigs.known_bugs import CONTROL, BugShown, known_bug

__all__ = ["patient_scene", "scene"]


@known_bug("strangers-hold-up-a-server")
async def test_its_transaction_is_taken(scene):
    branch = await branch_in(scene, None)
    _, event = branch.say(CAROL), branch.say(CAROL)
    if not CONTROL:
        await fill(scene, STRANGERS)
    for _ in range(3):  # The first refusal may come before the lender has answered.
        try:
            assert await errors(scene, "new.test", event) == {}
            return
        except MatrixError as refusal:
            assert refusal.status == 429
    raise BugShown
