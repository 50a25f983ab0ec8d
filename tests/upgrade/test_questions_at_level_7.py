"""A question that had no answer is kept for later by a call and a row that 0.7.0 lacks."""

from types import SimpleNamespace

import pytest

from cairn.federation.fetch.front.successions import ask_about_extremities
from cairn.federation.fetch.shard.own_line import own_line
from cairn.federation.fetch.shard.successions import Doubt, doubted_successions


@pytest.mark.parametrize(("level", "is_repeated"), [(7, False), (8, True)])
async def test_an_unanswered_question_is_repeated_only_from_level_8(level, is_repeated):
    async def call(operation, *_):
        return {own_line: None, doubted_successions: [Doubt("$new", "$old", ["b.test"])]}[operation]

    async def no_state(event_id):
        asked.append(event_id)

    asked, silent = [], SimpleNamespace(server="b.test", state_before=no_state)
    front = SimpleNamespace(cluster=SimpleNamespace(call=call, view=SimpleNamespace(level=level)))
    is_settled = await ask_about_extremities(front, "!r", "$e", silent, [1], lambda _: [silent])
    assert (asked, not is_settled) == (["$new"], is_repeated)
