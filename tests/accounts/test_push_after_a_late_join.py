"""A member's shard hears of their join only after a message, which their pusher has passed."""

from concurrent.futures import ThreadPoolExecutor

from tests.known_bugs.steps import gateway_for
from tests.moderation.moderating import newcomer
from tests.move.moving_rig import patched_program
from tests.rigs.basics import until

HELD_WHILE_MARKED = """
import asyncio, os
from cairn.cluster.outbox import OutboxSender
async def carry(self, target, real=OutboxSender._carry):
    while os.path.exists({marker!r}):
        await asyncio.sleep(0.05)
    await real(self, target)
OutboxSender._carry = carry
"""


def test_the_message_is_pushed(world, tmp_path):
    def push_one():
        said = writer.say(old_room)
        assert until(lambda: said in phone.event_ids, 60)

    code = HELD_WHILE_MARKED.format(marker=str(marker := tmp_path / "cut"))
    program = patched_program(tmp_path / "program", code)
    home = world.cairn({"push.allow_networks": "127.0.0.0/8"}, shards=1, program=program)
    world.start()
    writer, reader = newcomer(home), newcomer(home)
    reader.join(old_room := writer.room())
    new_room, phone = writer.room(), gateway_for(world, reader)
    push_one()
    marker.touch()
    with ThreadPoolExecutor(1) as pool:
        try:
            joining = pool.submit(reader.join, new_room)
            assert until(lambda: writer.membership(new_room, reader.id) == "join", 60)
            greeting = writer.say(new_room)
            push_one()
        finally:
            marker.unlink()
        joining.result()
    assert until(lambda: greeting in phone.event_ids, 60)
