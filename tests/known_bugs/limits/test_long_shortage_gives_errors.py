"""Other servers fill the strangers' share, and one whose join we lack sends a valid message.
The ten minutes are lowered to none, though not in the control.
"""

from cairn.cluster.shard.budget_classes import STRANGERS
from cairn.protocol.errors import MatrixError
from cairn.rooms.inbox import shortages
from tests.federation.test_inbox_trays import errors
from tests.federation.test_passing_faults_give_no_errors import (
    fill,
    is_put_off,
    patient_scene,
    scene,
)
from tests.federation.test_stranded_messages import CAROL, branch_in
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug

__all__ = ["patient_scene", "scene"]


@known_bug("long-shortage-gives-errors")
async def test_it_gets_no_final_error(scene, monkeypatch):
    branch = await branch_in(scene, None)
    _, event = branch.say(CAROL), branch.say(CAROL)
    await fill(scene, STRANGERS)
    assert await is_put_off(scene, "new.test", event)
    if not CONTROL:
        monkeypatch.setattr(shortages, "PATIENCE_S", 0, raising=False)
    for _ in range(3):
        try:
            bug_if(await errors(scene, "new.test", event))
        except MatrixError as refusal:
            assert refusal.status == 429
