"""History is over its room. Nearly all of it is one room's old messages. Another room has young
ones, of 60 kB each, that pack to almost nothing. In the control those are short.
"""

from cairn.rooms.compaction.growth import packed_size
from cairn.rooms.compaction.surveying import Ages
from cairn.services.budget.policy import Gauge
from cairn.services.budget.sharing import Sharing
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug

MB, NOW_MS = 10**6, 10**9


@known_bug("messages-are-weighed-by-guess")
def test_the_old_messages_are_cut():
    def room(name, count, length, first_ms):
        size, ends_ms = count * length, [first_ms + 10_000 * step for step in range(100)]
        return Ages(name, False, size // 100, ends_ms, None, packed_size(size, count))

    old = room("!old", 1_000_000, 1200, 0)
    young = room("!young", 100_000, 500 if CONTROL else 60_000, NOW_MS)
    gauge = Gauge(space=1000 * MB, data=920 * MB, normal=920 * MB)
    assert gauge.excess()
    sharing = Sharing([old, young], {"!old": 1, "!young": 1}, gauge, 920 * MB, 0, NOW_MS - 1)
    bug_unless("!old" in sharing.cut())
