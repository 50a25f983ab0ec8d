"""Waiting for something to come true."""

import asyncio
import inspect


async def eventually(check, timeout_s=30):
    """The first true result of an async or plain function."""
    async with asyncio.timeout(timeout_s):
        while True:
            result = check()
            if result := await result if inspect.isawaitable(result) else result:
                return result
            await asyncio.sleep(0.05)
