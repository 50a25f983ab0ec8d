"""Under a budget of 60 MB, an absence's newest event is a redaction. The page that has it also has
99 messages of 2 kB. In the control, nine.
"""

from types import SimpleNamespace

from cairn.federation.fetch.front.absences import _walk
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


def event(number, kind):
    parents = [f"${number - 1}"] if number else []
    return SimpleNamespace(
        event_id=f"${number}", type=kind, json=b"x" * 2000, redacts="$held", prev_events=parents
    )


@known_bug("redaction-while-away-is-missed")
async def test_the_redaction_is_found():
    async def history_with_unproven(starts, limit):
        older = [event(number, "m.room.message") for number in reversed(range(count))]
        return [event(count, "m.room.redaction"), *older], []

    async def call(operation, room_id, event_ids):
        return event_ids

    count, found = 9 if CONTROL else 99, set()
    source = SimpleNamespace(history_with_unproven=history_with_unproven)
    cluster = SimpleNamespace(call=call, view=SimpleNamespace(budget_bytes=60_000_000))
    await _walk(SimpleNamespace(cluster=cluster), source, "!a:b.test", [f"${count}"], found)
    bug_unless(found)
