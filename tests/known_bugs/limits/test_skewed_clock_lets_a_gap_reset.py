"""Random rooms with no fork, in whose gaps any event may lie, however it is dated or cites.
No server says what one replaced. In the control, none lies there that passes for a losing fork.
"""

from functools import partial

from tests.oracle.graphs import Author
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.local import LocalCluster
from tests.rooms.test_gaps_end_as_the_whole_graph import Story, contested_graph
from tests.rooms.test_state_beside_open_gaps import first_wrong_step


@known_bug("skewed-clock-lets-a-gap-reset")
async def test_each_has_its_true_state_after_each_event(tmp_path, monkeypatch):
    monkeypatch.setattr(Author, "_choose_parents", lambda self: [self.tips[-1]])
    options, wrong = {} if CONTROL else {"spares": lambda *_: False}, []
    for version in "1", "6", "10", "12":
        authors = {(a := contested_graph(n, version)).graph.room_id: (a, n) for n in range(25)}
        async with LocalCluster(tmp_path / version, shards=1) as local:
            for author, seed in authors.values():
                story = Story(author, seed, lies=False)
                if await local.on_shard(0, partial(first_wrong_step, story, True, **options)):
                    wrong.append((version, seed))
    verdict([], wrong, not wrong)
