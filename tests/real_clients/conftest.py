import contextlib
import itertools

import pytest

from tests.real_clients.nio_device import NioDevice
from tests.real_clients.people import PASSWORD
from tests.real_clients.scripts import running_script


@pytest.fixture
async def sign_in(tmp_path):
    """Signs a user in on a new device of `"js"`, `"nio"` or `"hydrogen"`. It ends with the test."""
    numbers = itertools.count()
    async with contextlib.AsyncExitStack() as running:

        async def start(kind, url, user, *options):
            place = tmp_path / f"{next(numbers)}-{user}-{kind}"
            if kind == "nio":
                device = NioDevice(place)
                running.push_async_callback(device.close)
            else:
                program = {"js": "device.mjs", "hydrogen": "hydrogen.mjs"}[kind]
                device = await running.enter_async_context(running_script(program, place))
            device.name = place.name
            device.address = await device.sign_in(url, user, PASSWORD, *options)
            return device

        yield start
