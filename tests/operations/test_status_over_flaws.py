"""`cairn status` does not call a server healthy over a damaged room."""

import asyncio
import textwrap

from tests.operations.watching import Metrics, watcher_token
from tests.rigs.waiting import eventually

PLANTED_DAMAGE = """
    import os
    from cairn.rooms.compaction import verifying

    verifying.problems = lambda *_: ["Planted"] * os.path.exists(os.environ["DAMAGE_FILE"])
"""


async def test_a_damaged_room_is_named_until_it_passes(
    start_cairn, new_user, tmp_path, monkeypatch
):
    (tmp_path / "sitecustomize.py").write_text(textwrap.dedent(PLANTED_DAMAGE))
    (flag := tmp_path / "damaged").touch()
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("DAMAGE_FILE", str(flag))
    cairn = start_cairn(shards=2)
    room_id = await (await new_user(cairn)).create_room()
    await asyncio.to_thread(cairn.run, "verify", check=False)

    def shown():
        text = cairn.run("status").stdout
        return "not known" not in text and text

    text = await eventually(shown)
    assert "is degraded" in text
    assert "but damage was found in 1 room" in text
    assert room_id in text
    assert Metrics(cairn.client_url, watcher_token(cairn)).total("healthy") == 0
    flag.unlink()
    await asyncio.to_thread(cairn.run, "verify")
    assert cairn.status()["healthy"]
