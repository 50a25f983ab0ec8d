"""Whether a running member would vote. It counts probes, so a paused machine is no fault."""

from cairn.cluster.roster import ROSTER_KEY
from cairn.node.etcd.control import CALL_TIMEOUT_S, Control
from cairn.runtime.errors import Unavailable

PROBES_TO_DOUBT, PROBES_TO_GIVE_UP = 2, 5


class Pulse:
    def __init__(self, control: Control) -> None:
        self._control = control
        self.voter_count = 0
        self._silent = self._out_of_touch = 0

    @property
    def is_silent(self) -> bool:
        return self._silent >= PROBES_TO_DOUBT

    @property
    def complaint(self) -> str:
        if self.is_silent:
            return "its etcd does not answer"
        if self._out_of_touch >= PROBES_TO_DOUBT:
            return "its etcd cannot reach a majority, or is far behind it"
        return ""

    @property
    def is_hung(self) -> bool:
        return self._silent >= PROBES_TO_GIVE_UP

    def reset(self) -> None:
        self._silent = self._out_of_touch = 0

    async def probe(self, may_lag: bool) -> None:
        """A read succeeds only on a member that has a leader, and all that it has committed."""
        try:
            await self._control.status(CALL_TIMEOUT_S)
        except Unavailable:
            self._silent += not self._control.is_defragmenting
            return
        self._silent = 0
        try:
            if not may_lag:
                await self._control.read(ROSTER_KEY)
                self.voter_count = len(await self._control.voters())
            self._out_of_touch = 0
        except Unavailable:
            self._out_of_touch += not self._control.is_defragmenting
