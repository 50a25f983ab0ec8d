"""A message that arrives redacted is unread on no device."""

import pytest

from tests.federation.scenes import Scene


@pytest.mark.parametrize("has_keyword", [False, True])
async def test_it_is_not_counted_live(cairn, peers, new_user, has_keyword):
    async def count_after(event):
        assert await scene.link.send([event]) == {}
        news = (await alice.sync(0))["rooms"]["join"][room.id]
        return news["unread_notifications"]["notification_count"]

    alice = await new_user(cairn)
    if has_keyword:
        rule = {"pattern": "cake", "actions": ["notify"]}
        await alice.call("PUT", "pushrules", "global", "content", "cake", body=rule)
    scene = await Scene.set(alice, peers)
    room, kept = scene.room, scene.say("kept")
    await alice.sync(0)
    assert await count_after(kept) == 1
    gone = scene.say("gone", parents=[kept])
    redaction = room.build(
        scene.peer.signer, scene.bob, "m.room.redaction", {"redacts": gone.id}, parents=[kept]
    )
    room.publish(redaction)
    assert await scene.link.send([redaction]) == {}
    await alice.sync(0)
    assert await count_after(gone) == 1
