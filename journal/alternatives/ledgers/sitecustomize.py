"""Records go to 7 ledgers and commit at 6, and etcd keeps only ownership. See ../../commit-log.md.

Put this folder on PYTHONPATH. It is the append path alone, with real syncs and mutual TLS. Nothing
is fenced or recovered, so a crash loses data. A shard that is handed over puts its tail into etcd.
"""

import asyncio
import os
import sys
from concurrent.futures import ThreadPoolExecutor

RING_BYTES, WRITTEN, NEEDED = 128 << 20, 7, 6


def serve_as_ledger():
    from cairn.net.rpc.connection import NOTHING
    from cairn.node.etcd.member import Member

    def start(self, server):
        file = os.open(self._directory.path / "ledger", os.O_RDWR | os.O_CREAT)
        os.write(file, bytes(RING_BYTES))
        thread, waiting, state = ThreadPoolExecutor(1), [], {"at": 0, "is_busy": False}

        def write(data):
            state["at"] = (state["at"] + os.pwrite(file, data, state["at"])) % (RING_BYTES // 2)
            os.fdatasync(file)

        def sync(answered=()):
            for caller, number, _ in answered:
                caller.reply(number, NOTHING)
            batch, waiting[:], state["is_busy"] = list(waiting), [], bool(waiting)
            if batch:
                data = b"".join(bytes(body) for _, _, body in batch)
                done = asyncio.get_running_loop().run_in_executor(thread, write, data)
                done.add_done_callback(lambda _: sync(batch))

        def append(*call):
            waiting.append(call)
            if not state["is_busy"]:
                state["is_busy"] = True
                asyncio.get_running_loop().call_soon(sync)

        server.handlers["append"] = append
        original(self, server)

    original, Member.start = Member.start, start


def write_to_ledgers():
    from cairn.cluster.commit import committer, recent
    from cairn.cluster.ownership import controller
    from cairn.cluster import directory
    from cairn.net.rpc.connection import pack
    from cairn.runtime import batcher
    from cairn.runtime.load import load
    from cairn.storage.log import Change

    # Rounds lengthen with load, up to this.
    longest_s = float(os.environ.get("LEDGER_ROUND_S", 0.02))
    batcher.Cadence.spacing_s = lambda self, _: max(0.002, load.hold_s(longest_s))
    recent.MOST_KEPT_BYTES = 1 << 30

    async def send(self, attempts):
        worker = attempts[0].holding.shard.host
        nodes = sorted({each.node for each in worker.cluster.view.workers.values()})
        if len(nodes) < 12:
            return await to_etcd(self, attempts)
        first = nodes.index(worker.identity.node)
        body, done, answers = pack([(a.head, a.record) for a in attempts]), asyncio.Event(), []

        def count(answer):
            answers.append(answer.result())
            if len(answers) == NEEDED:
                done.set()

        for node in (nodes * 2)[first : first + WRITTEN]:
            ledger = await worker.cluster.dialer.connect(self._scribe._address_of(node))
            ledger.call("append", body).add_done_callback(count)
        await done.wait()
        return dict.fromkeys(attempts, True)

    def close(self):
        self.closed = self.holding or getattr(self, "closed", None)
        plain_close(self)

    async def release(self):
        self.close()
        if holding := self.closed:
            after = holding.recent._before
            while records := holding.recent.after(after, 1000):
                keys = (directory.record_key(self.index, n) for n in range(after + 1, 1 << 60))
                await self._log.commit([Change(put=list(zip(keys, records, strict=False)))])
                after += len(records)
            if holding.head:
                await self._log.commit([Change(put=[(directory.head_key(self.index), holding.head)])])
            self.closed = None
        await plain_release(self)

    to_etcd, committer.Committer._send = committer.Committer._send, send
    plain_close, controller.Keeper.close = controller.Keeper.close, close
    plain_release, controller.Keeper._release = controller.Keeper._release, release


if "cairn.node.start" in sys.orig_argv or "run" in sys.orig_argv:
    serve_as_ledger()
elif "cairn.node.shard_worker" in sys.orig_argv:
    write_to_ledgers()
