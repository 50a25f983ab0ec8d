"""The leader of the log steps aside when its link is slow, and keeps its vote."""

import asyncio
import textwrap
from types import SimpleNamespace

from sim.promises.rig import Rig
from tests.node.notes import Notes, healthy, says, status_when

SLOW_PROBES = """
    import asyncio, os, pathlib, sys

    if "cairn.node.start" in sys.orig_argv:
        from cairn.cluster.ownership import links
        from cairn.net.rpc import peers as rpc

        call, flag = rpc.Dialer.call, pathlib.Path(os.environ["SLOW_NODE_FILE"])

        async def call_slowly(dialer, address, function, *arguments):
            if function is links.echo and not address.startswith("unix:"):
                if flag.read_text() == str(os.getpid()):
                    await asyncio.sleep(0.6)
            return await call(dialer, address, function, *arguments)

        rpc.Dialer.call = call_slowly
"""


async def test_a_slow_leader_gives_up_the_lead_and_its_shards(start_cairn, tmp_path, monkeypatch):
    """Only the probes of one supervisor are slowed. `sim.promises` slows whole links."""
    (tmp_path / "sitecustomize.py").write_text(textwrap.dedent(SLOW_PROBES))
    (flag := tmp_path / "slow").write_text("")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("SLOW_NODE_FILE", str(flag))
    server = start_cairn(nodes=3, shards=6)
    notes = await Notes(server).register()
    leader = Rig(server, SimpleNamespace(note=None), seed=0).leader

    def holders(status):
        return {seat[role] for seat in status["placement"] for role in ("owner", "standby")}

    async with notes.writing():
        slow = await asyncio.to_thread(leader)
        flag.write_text(str(slow.pid))
        await status_when(server, says(f"The link of {slow.name} is slow"))
        await status_when(server, lambda s: s["healthy"] and slow.name not in holders(s))
        assert (await asyncio.to_thread(leader)).name != slow.name
        flag.write_text("")
        await status_when(server, lambda status: slow.name in holders(status))
    assert not (await healthy(server))["problems"]
    await notes.check()
