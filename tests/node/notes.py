"""Acknowledged writes on many shards, to be checked after a fault."""

import asyncio
import contextlib
import itertools
import secrets
import time

from sim.clients import Client
from sim.target import Target


class Notes:
    """Account data of several users. Each write is new, so none hides the loss of another."""

    def __init__(self, server):
        self.target = Target.of(server)
        self.users = []
        self.saved = []
        self.longest_wait_s = 0.0
        self._numbers = itertools.count()

    async def register(self, count=12):
        names = [secrets.token_hex(6) for _ in range(count)]
        self.users = await asyncio.gather(*[Client(self.target).register(f"u{n}") for n in names])
        return self

    async def write(self, padding=0):
        await asyncio.gather(*[self._write(user, padding) for user in self.users])

    @contextlib.asynccontextmanager
    async def writing(self):
        is_wanted = True

        async def keep_writing(user):
            while is_wanted:
                await self._write(user, 0)
                await asyncio.sleep(0.1)

        writers = asyncio.gather(*map(keep_writing, self.users))
        try:
            yield
        finally:
            is_wanted = False
            await writers

    async def check(self):
        async def check_user(user):
            for number in [number for writer, number in self.saved if writer is user]:
                found = await user.call("GET", "user", user.user_id, "account_data", f"n.{number}")
                assert found["number"] == number

        assert self.saved
        self.disconnect()
        await asyncio.gather(*map(check_user, self.users))

    def disconnect(self):
        for user in self.users:
            user.close()

    async def _write(self, user, padding):
        number, started = next(self._numbers), time.monotonic()
        body = {"number": number, "padding": secrets.token_urlsafe(padding)}
        await user.call("PUT", "user", user.user_id, "account_data", f"n.{number}", body=body)
        self.saved.append((user, number))
        self.longest_wait_s = max(self.longest_wait_s, time.monotonic() - started)


async def status_when(server, condition, timeout_s=120):
    deadline = time.monotonic() + timeout_s
    while not condition(status := await asyncio.to_thread(server.status)):
        assert time.monotonic() < deadline, status
        await asyncio.sleep(0.2)
    return status


async def healthy(server):
    return await status_when(server, lambda status: status["healthy"])


def says(text):
    return lambda status: any(text in problem for problem in status["problems"])
