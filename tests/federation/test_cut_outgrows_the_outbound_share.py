"""Where `shares.outbound` cannot keep all that an absent server is owed, it gets the newest, and
the compacted answer for the rest. The log says so."""

from tests.federation.scenes import COMPACTED
from tests.federation.test_replay_to_a_real_peer import has_logged, has_written_off
from tests.rigs.basics import need, q, until
from tests.rigs.graphs import Federation, Graph, Local


def test_cut_outgrows_the_outbound_share(world):
    home = world.cairn(
        settings={"federation.patience": "1s", "shares.outbound": "0.001"},
        shards=2,
        budget="1GB",
    ).start()
    remote, alice = Federation(world, home), Local(home)
    peer = remote.peer()
    room = Graph(peer)
    alice.join(room)
    alice.say(room, "before")
    peer.is_down = True  # To Cairn, this is what a dead uplink looks like.
    sent = [alice.post(room, f"message {n}" * 300) for n in range(120)]
    need(until(lambda: has_written_off(home), 60), "the write-off")
    home.run("compact", "--keep-newest", "3")
    peer.is_down = False
    assert until(lambda: peer.transaction() and sent[-1] in room.events, 90)
    gone = [each for each in sent if each not in room.events]
    assert 0 < len(gone) < len(sent) - 3 and gone == sent[: len(gone)]
    answers = [peer.ask("GET", f"/v1/event/{q(each)}")[1] for each in gone]
    assert COMPACTED in answers[0] and all(COMPACTED in a or a["pdus"] for a in answers)
    assert has_logged(home, b"Raise shares.outbound")
