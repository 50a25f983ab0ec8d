"""Scripted servers in processes of their own, down to one process each."""

import asyncio
import gc
import multiprocessing
import os
import ssl
import traceback
from collections.abc import Awaitable, Callable, Sequence
from multiprocessing.connection import Connection
from typing import Any, TypeVar

import uvloop

from sim.remote.federation import Federation
from sim.remote.server import RemoteServer
from sim.servers.authority import Identity
from sim.target import Target

_Result = TypeVar("_Result")
Script = Callable[[Federation, RemoteServer], Awaitable[_Result]]

ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)  # OpenSSL sets itself up once, and not in every child.


class ScriptError(RuntimeError):
    """A script failed; the message is its traceback."""


def scatter(
    script: Script[_Result],
    names: Sequence[str],
    identity: Identity,
    target: Target,
    *,
    per_process: int = 1,
    seed: int = 0,
    preload: Sequence[str] = (),
) -> list[_Result]:
    """Run `script` for each named server, and return the results in the order of `names`.

    Scripts start together, once every server listens, and all go on listening until the last script
    has ended. `script` and its results must pickle. Name its module in `preload`. The call blocks.
    """
    # Forking from one preloaded process shares the imports, so thousands fit in memory.
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([__name__, *preload])
    pipes, children = [], []
    try:
        for start in range(0, len(names), per_process):
            ours, theirs = context.Pipe()
            arguments = (theirs, script, names[start : start + per_process], identity, target, seed)
            child = context.Process(target=_host, args=arguments, daemon=True)
            child.start()
            theirs.close()
            pipes.append(ours)
            children.append(child)
        for pipe in pipes:
            _receive(pipe)
        for pipe in pipes:
            pipe.send(None)
        return [result for pipe in pipes for result in _receive(pipe)]
    finally:
        for child in children:
            child.kill()
        for child in children:
            child.join()


def _receive(pipe: Connection) -> Any:
    if isinstance(reply := pipe.recv(), ScriptError):
        raise reply
    return reply


async def _readable(pipe: Connection) -> None:
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(pipe.fileno(), ready.set)
    await ready.wait()
    loop.remove_reader(pipe.fileno())
    os.set_blocking(pipe.fileno(), True)


def _host(
    pipe: Connection,
    script: Script[object],
    names: Sequence[str],
    identity: Identity,
    target: Target,
    seed: int,
) -> None:
    async def serve() -> None:
        with Federation(identity, target, seed=seed) as federation:
            servers = [await federation.add_server(name) for name in names]
            pipe.send(None)
            await _readable(pipe)
            pipe.recv()
            pipe.send(await asyncio.gather(*(script(federation, server) for server in servers)))
            await _readable(pipe)

    gc.freeze()  # A collection would write to every page that is shared with the parent.
    try:
        uvloop.run(serve())
    except Exception:
        pipe.send(ScriptError(traceback.format_exc()))
