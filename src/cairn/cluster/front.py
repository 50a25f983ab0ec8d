"""What a front worker's services share."""

import asyncio
from collections.abc import Callable, Coroutine
from contextvars import ContextVar, copy_context
from pathlib import Path
from typing import Any, TypeVar

from cairn.cluster.client import Cluster
from cairn.cluster.front_roles import Role
from cairn.cluster.settings import Settings
from cairn.cluster.subscriptions.feeds import Feeds
from cairn.protocol.identifiers import server_of
from cairn.runtime.tasks import Tasks

T = TypeVar("T")

_STANDING: list[Callable[["Front"], Any]] = []
_is_standing = ContextVar("is_standing", default=False)


def standing(service: type[T]) -> type[T]:
    """Mark a service with background work, so that it starts with the front."""
    _STANDING.append(service)
    return service


class _FrontTasks(Tasks):
    """Keeps apart the tasks of standing services, and those that they go on to start."""

    def __init__(self) -> None:
        super().__init__()
        self.standing = Tasks()

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        return self.standing.spawn(work) if _is_standing.get() else super().spawn(work)

    def cancel(self) -> None:
        self.standing.cancel()
        super().cancel()


class Front:
    def __init__(
        self, name: str, server_name: str, key_file: Path, settings: Settings, cluster: Cluster
    ) -> None:
        self.name = name
        """Unique in the cluster, and listed in `cluster.view.fronts()` while this front lives."""
        self.server_name = server_name
        self.key_file = key_file
        """The server's signing key. Only fronts read it, and they see only committed events."""
        self.settings = settings
        self.cluster = cluster
        self.feeds = Feeds(cluster)
        self.tasks = _FrontTasks()
        self.role = Role.ALL
        self._services: dict[Callable[[Front], Any], Any] = {}
        self._fronts_in, self._fronts = cluster.view, cluster.view.fronts_for(Role.WRITES)

    def service(self, factory: Callable[["Front"], T]) -> T:
        """This front's one instance of a class whose constructor takes the front."""
        service: T | None = self._services.get(factory)
        if service is None:
            service = self._services[factory] = factory(self)
        return service

    def start(self) -> None:
        context = copy_context()
        context.run(_is_standing.set, True)
        for service in _STANDING:
            context.run(self.service, service)

    def stop_standing_services(self) -> None:
        """What requests have started runs on."""
        self.tasks.standing.cancel()

    def stop(self) -> None:
        self.tasks.cancel()
        self.feeds.tasks.cancel()

    def is_in_charge(self, duty: int | None = None) -> bool:
        """Numbered duties go round the outward fronts for writes, and the rest to the first.

        While views differ, two may claim one.
        """
        if duty is None:
            return self.cluster.view.fronts()[:1] == [self.name]
        if self._fronts_in is not (view := self.cluster.view):
            self._fronts_in, self._fronts = view, view.fronts_for(Role.WRITES)
        fronts = self._fronts
        return bool(fronts) and fronts[duty % len(fronts)] == self.name

    def is_local(self, identifier: str) -> bool:
        """Whether a user ID or room alias belongs to this server."""
        return server_of(identifier) == self.server_name
