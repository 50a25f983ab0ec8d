"""One EDU over 1 MiB gets its whole transaction a 413, so a stock Synapse repeats it for ever
and nothing more comes from that server.

One EDU over 1 MiB from a stock Synapse gets the whole transaction refused, and so stops everything
from that server. In the control: the device's keys take 0.5 MB instead of 1.2 MB.
"""

import time

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("blocked-peer", slow=True)
def test_large_edu_blocks_a_peer(world):
    # Short rests, so that many of Synapse's tries fit in the run. They only help Cairn.
    home, away = (
        world.gated(world.cairn()),
        world.gated(
            world.synapse(
                federation={
                    "destination_min_retry_interval": "2s",
                    "destination_retry_multiplier": 1,
                    "destination_max_retry_interval": "4s",
                }
            )
        ),
    )
    world.start()
    alice, bob, eve = Member(home, "alice"), Member(away, "bob"), Member(away, "eve")
    room = alice.room()
    for who in (bob, eve):
        who.join(room, home)
    bob.say(room, "hello")
    need(until(lambda: "hello" in alice.bodies(room), 30), "the first message")
    time.sleep(3)
    began = time.time()
    eve.upload_keys(padding="x" * (500_000 if CONTROL else 1_200_000))
    need(
        until(lambda: any(len(each.body) > 400_000 for each in home.gate.sends(began)), 30),
        "the device update",
    )
    need(bob.to_device(alice.id, {"n": 1}, "m.test.key")[0] == 200, "bob's to-device message")
    bob.say(room, "after")

    def look():
        alice.say(room, "anyone?")
        bob.say(room, "here")
        keys = [
            e
            for e in alice.sync_since().get("to_device", {}).get("events", [])
            if e["type"] == "m.test.key"
        ]
        return {
            "bob's message": "after" in alice.bodies(room),
            "bob's to-device message": bool(keys),
        }

    until(lambda: all(look().values()), 90, 5)
    got, answers = (
        look(),
        [
            (each.status, each.reply[:110] if each.status != 200 else b"")
            for each in home.gate.sends(began)
        ],
    )
    print(
        "Cairn's answers to transactions:",
        {answer: answers.count(answer) for answer in set(answers)},
    )
    verdict("alice has both", got, all(got.values()))
