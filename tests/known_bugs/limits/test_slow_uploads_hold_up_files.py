"""Eighty members each send one large file slowly, and a remote file of five bytes is fetched.
The control has forty.
"""

import asyncio

from cairn.protocol.errors import MatrixError
from tests.overload.test_slow_fetches import beside_slow_files
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug


@known_bug("slow-uploads-hold-up-files")
async def test_the_fetch_need_not_wait():
    uploads = [("home.test", f"@{number}:home.test") for number in range(40 if CONTROL else 80)]
    async with beside_slow_files(uploads) as store:
        await asyncio.wait([fetch := asyncio.create_task(store("well.test"))])
    bug_if(isinstance(error := fetch.exception(), MatrixError) and error.status == 429)
    assert fetch.result()
