"""One more front of a real server, inside the test, so that any call of a request can be held."""

import asyncio
import contextlib
import socket
from contextvars import ContextVar
from pathlib import Path

from cairn.api.dispatch import dispatch
from cairn.api.http import ROUTES
from cairn.api.router import Router
from cairn.api.serving import http_server
from cairn.cluster.client import Cluster
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.front import Front
from cairn.cluster.ownership.viewing import POLL_INTERVAL_S, ViewFollower
from cairn.cluster.settings import Settings
from cairn.cluster.site import Site
from cairn.node.settings_file import apply_overrides
from cairn.runtime.retrying import persist
from tests.cluster.held_up import CutLink
from tests.move.moving_rig import patched_program
from tests.requests.handover import await_effects, hand_over
from tests.rigs.cairn import running_cairn

ROUTER, LOG = Router(ROUTES), "the log"
WITH_HANDOVERS = f"""
import sys
if "cairn.node.fork_workers" in sys.orig_argv:
    sys.path.append({str(Path(__file__).parents[2])!r})
    import tests.requests.handover
"""
_watch = ContextVar("watch", default=None)


def server_for_held_fronts(directory, authority, settings):
    program = patched_program(directory / "program", WITH_HANDOVERS)
    networks = {f"{each}.allow_networks": "127.0.0.0/8" for each in ("push", "media")}
    return running_cairn(
        directory, authority, shards=2, program=program, settings=networks | settings
    )


class Watch:
    """Of one request. `before_call(number)` is awaited before each call to a shard or the log."""

    def __init__(self, before_call):
        self.before_call, self.calls, self.request = before_call, [], None
        self.has_ended = asyncio.Event()


class HeldFront:
    """It is in no view, so the server's own front has all duties and tasks."""

    def __init__(self, server, new_scene):
        self.new_scene = new_scene
        self.server, self._next, self._link = server, None, None

    async def __aenter__(self):
        self._access = access = Access(Home(self.server.data), node := "node1")
        charter = access.charter
        self.cluster = cluster = Cluster(node, charter.shard_count, access.dialer)
        settings = Settings(apply_overrides({}, map("=".join, self.server.settings.items())))
        name = f"{node}/held"
        self._front = Front(name, charter.server_name, access.home.key_file, settings, cluster)
        self._front.service(Site).access = access
        self._other = Access(Home(self.server.data), node)
        self._beside = Cluster(node, charter.shard_count, self._other.dialer)
        for each in (cluster, self._beside):
            follower = ViewFollower(each, "", [access.entry().worker_address(0)])
            await persist(follower.refresh, 0.05, 60)
            self._front.tasks.repeat(follower.keep_up, POLL_INTERVAL_S)
        cluster.send = self._watched(cluster.send, lambda index, name, body: name)
        for verb in ("read", "commit"):
            setattr(access.log, verb, self._watched(getattr(access.log, verb), lambda _: LOG))
        self._http = http_server(self._front, self._answer)
        plain, secure = (socket.create_server(("127.0.0.1", 0)) for _ in range(2))
        self.port, self.federation_port = (each.getsockname()[1] for each in (plain, secure))
        self._http.serve(plain, None)
        self._http.serve(secure, (self.server.identity.certificate, self.server.identity.key))
        return self

    async def __aexit__(self, *_):
        await self._http.drain(0.1)
        self._front.stop()
        await self._access.close()
        await self._other.close()

    def watch_next_write(self, before_call):
        self._next = Watch(before_call)
        return self._next

    async def hand_over_every_shard(self):
        await asyncio.gather(*(hand_over(self._beside, n) for n in range(self.cluster.shard_count)))

    async def await_effects(self):
        await self._beside.call_all(await_effects)

    async def hold_link(self):
        """From now on, nothing that this front sends arrives."""
        [worker] = self.cluster.view.workers
        self._link = HeldLink(await self.cluster.dialer.connect(self.cluster.address_of(worker)))
        return self._link

    async def _answer(self, request):
        watch = None
        if request.method != "GET":
            watch, self._next = self._next, None
        with contextlib.ExitStack() as ending:
            ending.callback(_watch.reset, _watch.set(watch))
            if watch:
                watch.request = request
                ending.callback(watch.has_ended.set)
            return await dispatch(ROUTER, request)

    def _watched(self, send, name_of):
        async def watched(*arguments):
            if (watch := _watch.get()) and not watch.has_ended.is_set():
                watch.calls.append(name := name_of(*arguments))
                await watch.before_call(len(watch.calls) - 1)
                if name == LOG and self._link:
                    await self._link.is_mended.wait()
            return await send(*arguments)

        return watched


class HeldLink(CutLink):
    def __init__(self, connection):
        super().__init__(connection)
        self._connection, self.is_mended = connection, asyncio.Event()

    def holds(self, name):
        return name == LOG or name.encode() in b"".join(self.held)

    def let_through(self, count):
        self._real.write(b"".join(self.held[:count]))
        del self.held[:count]

    def mend(self):
        self.is_mended.set()
        self.let_through(len(self.held))
        self._connection._transport = self._real
        if not self._connection.is_open:
            self._real.abort()
