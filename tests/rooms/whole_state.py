"""What a front does with the pieces of a state, done on the shard in one go."""

from itertools import compress

from cairn.rooms.serving import state_reads
from cairn.rooms.serving.state_reads import IN_CHAIN, IN_STATE, Marks, having


def state_and_chain(room, state):
    """The numbers of each."""
    place, marks = (room.shard, room.room_id), Marks()
    count, last = state_reads.read_last_turnover(*place, state)
    for turnover in [*(state_reads.read_turnover(*place, page) for page in range(count)), last]:
        marks.apply(turnover)
    pages, numbers = [], [0]
    while numbers[-1] < marks.highest:
        pages.append(state_reads.read_graph(*place, numbers[-1]))
        numbers += pages[-1].event_numbers()
    found = b"".join(reversed([marks.sweep(page) for page in reversed(pages)]))
    return tuple(list(compress(numbers[1:], having(found, flag))) for flag in (IN_STATE, IN_CHAIN))
