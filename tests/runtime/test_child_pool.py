"""Work in a child process can be given a limit of time, and its refusals come back whole."""

from functools import partial

import pytest

from cairn.protocol.errors import MatrixError
from cairn.runtime.child_pool import ChildPool, OutOfTime
from cairn.services.media.thumbnails import make_thumbnail, shape_for


async def test_native_code_is_stopped_at_its_limit_and_the_pool_goes_on():
    pool = ChildPool("test")
    with pytest.raises(OutOfTime):
        await pool.run(partial(sum, range(1 << 60)), 0.1)
    with pytest.raises(MatrixError) as refusal:
        await pool.run(partial(make_thumbnail, b"no picture", shape_for(1, 1, "crop"), 1), 60)
    assert refusal.value.status == 400
