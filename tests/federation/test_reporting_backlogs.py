"""What a sender says of a server's queue, which it is asked each second."""

from types import SimpleNamespace

from cairn.federation.send.front.backlogs import Backlog
from cairn.federation.send.front.destination import Destination
from cairn.federation.send.front.parcels import Parcel


class Unwalked(list):
    def __iter__(self):
        raise AssertionError("A long queue was walked")


def backlog(queued, *windows):
    watched = {n: (SimpleNamespace(waiting=each.copy), None) for n, each in enumerate(windows)}
    return Destination.backlog(SimpleNamespace(server="b", pdus=queued, _windows=watched), 2000.0)


def test_each_event_counts_once_and_the_oldest_gives_the_lag():
    parcels = [Parcel(0, number, number, float(number), object(), b"") for number in range(1000)]
    assert backlog([]) is backlog([], []) is None
    assert backlog(Unwalked(parcels)) == Backlog("b", 1000, 2_000_000)
    assert backlog(parcels[5:10], parcels[:500], parcels[500:]) == Backlog("b", 1000, 2_000_000)
    assert backlog(parcels[5:10], parcels[10:20]) == Backlog("b", 15, 1_995_000)
