"""Where `shares.outbound` cannot keep all that an absent server is owed, it gets the newest, and
the compacted answer for the rest. The log says so."""

from tests.federation.hosted import peers_of
from tests.federation.scenes import COMPACTED
from tests.federation.test_replay_to_a_real_peer import come_back, has_logged, write_off


async def test_cut_outgrows_the_outbound_share(world, new_user):
    home = world.cairn(
        settings={"federation.patience": "1s", "shares.outbound": "0.001"},
        shards=2,
        budget="1GB",
    ).start()
    with peers_of(home) as peers:
        bodies = [f"message {n}" * 300 for n in range(120)]
        peer, room, sent = await write_off(home, peers, await new_user(home), bodies)
        home.run("compact", "--keep-newest", "3")
        await come_back(peers, peer, room, sent[-1])
        gone = [each for each in sent if each not in room.events]
        assert 0 < len(gone) < len(sent) - 3 and gone == sent[: len(gone)]
        answers = [(await peers.link(peer).read("event", each)).json() for each in gone]
    assert COMPACTED in answers[0] and all(COMPACTED in a or a["pdus"] for a in answers)
    assert has_logged(home, b"Raise shares.outbound")
