"""A server with a private name joins through a host that has made up the key and a topic of a
server that is gone.
"""

import asyncio

import pytest

from tests.federation.dead_servers import OldRoom
from tests.federation.hosted import peers_of
from tests.rigs.members import Member


@pytest.mark.parametrize(("notaries", "topic"), [(None, None), ("[]", "forged")])
async def test_a_rooms_word_for_a_key_is_taken_only_if_the_operator_chose_that(
    world, notaries, topic
):
    home = world.cairn({"federation.notaries": notaries})
    world.start()
    alice = Member(home)
    with peers_of(home) as peers:
        old = await OldRoom.hosted(peers)
        old.host.known_keys.append(old.gone.signer)
        with old.forging() as made_up:
            old.add(old.mod, "m.room.topic", {"topic": "forged"}, "")
        old.host.known_keys.append(made_up)
        await asyncio.to_thread(alice.join, old.room.id)
        content = await asyncio.to_thread(alice.state_content, old.room.id, "m.room.topic")
        assert (content or {}).get("topic") == topic
