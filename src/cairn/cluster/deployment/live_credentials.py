"""A process's credentials, kept in step with the keys that the roster trusts."""

import contextlib
import ssl

from cairn.cluster.deployment.certificates import Credentials, issue, key_names
from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.roster import Roster
from cairn.net.rpc.peers import Server
from cairn.runtime.clock import monotonic_s

REREAD_AFTER_S = 1.0
"""For commands, which may run for long without following the roster."""


class LiveCredentials:
    """Calling it gives the present credentials."""

    def __init__(self, home: Home, roster: Roster, *hosts: str) -> None:
        self._home = home
        self._hosts = hosts
        self._roster = roster
        self._reread_at = monotonic_s() + REREAD_AFTER_S
        self._names = key_names(home, roster)
        self._credentials = issue(home, *hosts, roster=roster)
        self._contexts: dict[bool, ssl.SSLContext] = {}
        self._servers: list[Server] = []

    def __call__(self) -> Credentials:
        if (now := monotonic_s()) > self._reread_at:
            self._reread_at = now + REREAD_AFTER_S
            with contextlib.suppress(SetupError, OSError, ValueError):  # A file is being copied.
                self.follow(self._home.read_charter().roster)
        return self._credentials

    def follow(self, roster: Roster) -> None:
        self._roster = roster = max(roster, self._roster, key=lambda each: each.version)
        self._reread_at = monotonic_s() + REREAD_AFTER_S
        # A node is stopped while its secrets are replaced, but a command may run on.
        if self._hosts and not (roster.trust or roster.revocation):
            return
        if (names := key_names(self._home, roster)) != self._names:
            self._credentials, self._contexts = issue(self._home, *self._hosts, roster=roster), {}
            before, self._names = self._names, names
            for server in self._servers if names.trusted != before.trusted else ():
                server.hang_up_on_network()

    def context(self, *, is_server: bool) -> ssl.SSLContext:
        """A node's certificate has its host as the roster gives it, and a client checks that.

        So a name that leads to another node's machine does not answer, and no node counts twice.
        """
        credentials = self()
        if is_server not in self._contexts:
            made = credentials.context(is_server=is_server, checks_host=not is_server)
            self._contexts[is_server] = made
        return self._contexts[is_server]

    async def listen(self, server: Server, address: str) -> None:
        """Each handshake goes by the keys that are trusted at that moment."""

        def renew(link: ssl.SSLSocket | ssl.SSLObject, *_: object) -> None:
            link.context = self.context(is_server=True)

        first = self.context(is_server=True)
        first.set_servername_callback(renew)
        first.num_tickets = 0  # A resumed session shows no certificate.
        self._servers.append(server)
        await server.listen(address, first)
