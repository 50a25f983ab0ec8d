"""The write that the direct log loses. Run it against the source at 529f117."""

import asyncio
import shutil
import tempfile
from pathlib import Path

from cairn.cluster.direct.ledger import Ledger
from cairn.cluster.direct.quorum import QuorumLog
from cairn.cluster.directory import Head, Tenure
from cairn.cluster.rpc import Dialer, Server

from cairn.cluster import directory
from cairn.storage.log import Change
from cairn.storage.logs.embedded import EmbeddedLog


async def recovered(root: Path, is_rolled_back: bool) -> list[bytes]:
    owners = EmbeddedLog(root / "owners", 1 << 30)

    async def start(name: str) -> Server:
        Ledger(root / name).serve(server := Server())
        await server.listen(f"unix:{root}/{name}.socket", None)
        return server

    async def take_over(epoch: int) -> tuple[QuorumLog, list[bytes]]:
        log = QuorumLog(owners, Dialer(None), lambda: [f"unix:{root}/{n}.socket" for n in "bac"])
        tenure = directory.encode(Tenure(epoch, "owner"))
        await log.commit([Change(put=[(directory.tenure_key(0), tenure)])])
        (rows,) = await log.read([directory.records_after(0, 0, 10)])
        return log, [record for _, record in rows]

    running = [await start("a"), await start("b")]
    log, _ = await take_over(1)
    shutil.copytree(root / "b", root / "backup")
    head = directory.head_key(0), directory.encode(Head(1, 1))
    assert await log.commit([Change(put=[head, (directory.record_key(0, 1), b"saved")])]) == [True]
    for server in running:
        server.close()
    if is_rolled_back:
        shutil.rmtree(root / "b")
        (root / "backup").rename(root / "b")
    await start("b")
    await start("c")
    return (await take_over(2))[1]


for is_rolled_back in (False, True):
    with tempfile.TemporaryDirectory() as root:
        print(f"{is_rolled_back=}:", asyncio.run(recovered(Path(root), is_rolled_back)))
