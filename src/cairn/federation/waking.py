"""Telling a server that we are up, after one of its requests has failed.

One timeout, 429 or 5xx makes Synapse stop sending to us for ten minutes or more. Any signed request
from us ends that wait, whatever its answer, so the server is asked a question that changes nothing.
"""

from collections.abc import Callable

from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import Refused, Unreachable
from cairn.federation.keyring import Keyring
from cairn.federation.outside import remote
from cairn.federation.request_signing import parse_authorisation
from cairn.protocol.errors import MatrixError
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import now_ms

SHORTEST_PATIENCE_S = 9.0
"""Synapse waits 10 s for keys, the way here included. A proxy may hide that it has given up."""
ANSWER_TIMEOUT_S = 5.0
BEFORE_WAKING = Backoff(2.0, 300.0)
"""The server must have noted its failure first."""
MOST_TRIES = 8
"""By then its wait is nearly over anyway."""
MOST_WAITING, MOST_STRANGERS = 10_000, 32


async def wake(front: Front, server: str) -> bool:
    """Whether the question reached the server."""
    uri = endpoint("v1/query/profile", query={"user_id": f"@_:{server}"})
    try:
        await remote(front).call_raw(server, "GET", uri, timeout_s=ANSWER_TIMEOUT_S)
    except Refused as refusal:
        return not refusal.is_passing
    except Unreachable:
        return False
    return True


class Waker:
    def __init__(self, front: Front, may_sign: Callable[[], bool]) -> None:
        self._front = front
        self._may_sign = may_sign
        self._failures: dict[str, int] = {}
        """Counts, for the servers that are yet to be woken."""

    def note_failure(self, authorisation: str | None) -> None:
        """The signature may be unchecked, so few names whose keys we lack may wait at once."""
        try:
            claim = parse_authorisation(authorisation)
        except MatrixError:
            return
        if claim.origin in self._failures:
            self._failures[claim.origin] += 1
        elif claim.origin != self._front.server_name:
            is_known = self._front.service(Keyring).cached(claim.origin, claim.key_id, now_ms())
            if len(self._failures) < (MOST_WAITING if is_known else MOST_STRANGERS):
                self._failures[claim.origin] = 1
                self._front.tasks.spawn(self._wake(claim.origin))

    async def _wake(self, server: str) -> None:
        """Until a question has followed the last failure by a while."""
        answered, tries = 0, 0
        try:
            while (failures := self._failures[server]) > answered and tries < MOST_TRIES:
                await BEFORE_WAKING.wait(tries := tries + 1)
                if self._may_sign() and await wake(self._front, server):
                    answered, tries = failures, 0
        finally:
            del self._failures[server]
