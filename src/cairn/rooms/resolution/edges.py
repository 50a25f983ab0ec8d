"""Who cites whom, among the events of a conflict."""

from collections.abc import Collection

_FEW = 4


class Citers(dict[int, tuple[int, ...] | set[int]]):
    """Most events have one citer, and a tuple is a quarter of a set's size."""

    def of(self, cited: int) -> Collection[int]:
        return self.get(cited, ())

    def toggle(self, cited: int, citer: int) -> bool:
        """Add or remove an edge. True if `cited` gained its first citer or lost its last."""
        known = self.get(cited)
        if known is None:
            self[cited] = (citer,)
            return True
        if isinstance(known, set):
            known ^= {citer}
        elif citer in known:
            known = self[cited] = tuple(other for other in known if other != citer)
        else:
            self[cited] = (*known, citer) if len(known) < _FEW else {*known, citer}
        if not known:
            del self[cited]
        return not known
