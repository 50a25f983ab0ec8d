"""Whether a running member would vote. It counts probes, so a paused machine is no fault."""

from cairn.cluster.roster import ROSTER_KEY
from cairn.node.etcd import audit
from cairn.node.etcd.control import CALL_TIMEOUT_S, Control
from cairn.runtime.clock import elapsed_s
from cairn.runtime.errors import Unavailable

PROBES_TO_DOUBT, PROBES_TO_GIVE_UP = 2, 5
READ_LIFE_S = audit.INTERVAL_S + 0.5
"""So that the audit's read stands in for the probe's."""


class Pulse:
    def __init__(self, control: Control) -> None:
        self._control = control
        self.voter_count = self._revision = 0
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
        """A read succeeds only on a member that has a leader, and all that it has committed.

        But it costs a message to every member. So none is made while this member goes on applying
        writes, and a recent read has succeeded.
        """
        try:
            status = await self._control.status(CALL_TIMEOUT_S)
        except Unavailable:
            self._silent += not self._control.is_defragmenting
            return
        self._silent = 0
        before, self._revision = self._revision, status.header.revision
        is_following = (
            status.leader
            and self._revision > before
            and not self._out_of_touch
            and elapsed_s() < self._control.up_to_date_at + READ_LIFE_S
        )
        try:
            if not may_lag:
                if not is_following:
                    await self._control.read(ROSTER_KEY)
                self.voter_count = len(await self._control.voters())
            self._out_of_touch = 0
        except Unavailable:
            self._out_of_touch += not self._control.is_defragmenting
