"""A server's to-device messages for offline devices fill its share, and then none of its room
messages arrive.

A server's to-device messages for offline devices fill its share, and then none of its room messages
arrive. In the control: the devices sync.
"""

import os
import time

from tests.known_bugs.rigs.basics import b64, count, until
from tests.known_bugs.rigs.graphs import Federation, Graph, Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


@known_bug("full-share-blocks-peer", slow=True)
def test_k35_full_to_device_share_blocks_server(world):
    home = world.cairn(budget="300MB", shards=2).start()
    remote, alice, away = (
        Federation(world, home),
        Local(home),
        [Local(home, f"away{n}") for n in range(24)],
    )
    peer, tokens = remote.peer(), {}
    room = Graph(peer)
    alice.join(room)
    for n in range(600):
        user = away[n % len(away)]
        content = {
            "sender": room.admin,
            "type": "m.room.encrypted",
            "message_id": str(n),
            "messages": {user.id: {user.device: {"ciphertext": b64(os.urandom(900))}}},
        }
        # As the specification says, a transaction is repeated until it gets a 200, and none is sent
        # before that.
        number, statuses = next(count), []

        def send():
            return statuses.append(
                peer.transaction(
                    edus=[{"edu_type": "m.direct_to_device", "content": content}], number=number
                )[0]
            )

        if not until(lambda: send() or statuses[-1] == 200 or time.sleep(5), 100):
            print(
                f"after {n} to-device messages, one transaction got {len(statuses)} times "
                f"{set(statuses)} in 100 s"
            )
            break
        for _ in range(2 * CONTROL):
            tokens[user] = user.sync_since(tokens.get(user))["next_batch"]
    else:
        peer.send(room, room.say(room.admin, "behind them"))
    is_shown = bool(
        until(
            lambda: any(
                each["content"].get("body") == "behind them" for each in alice.history(room)
            ),
            5,
        )
    )
    print(
        "expected: the room message that the server sends next arrives\ngot:      it arrived:",
        is_shown,
    )
    bug_unless(is_shown)
