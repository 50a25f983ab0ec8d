"""The vault over RPC: each storage node's supervisor serves the fragments on its disk."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

from cairn.net.rpc.peers import Dialer, Server, remote
from cairn.storage.vault.fragment import Bookmark, Fragment, FragmentStore, Stripe
from cairn.storage.vault.peers import NodeList
from cairn.storage.vault.striped import StripedVault


@remote("cluster.store")
async def store(files: FragmentStore, name: str, fragment: Fragment, payload: bytes) -> Fragment:
    return await files.store(name, fragment, payload)


@remote("cluster.fetch")
async def fetch(
    files: FragmentStore, name: str, fragment: Fragment, start: int, end: int
) -> bytes | None:
    return await files.fetch(name, fragment, start, end)


@remote("cluster.describe")
async def describe(files: FragmentStore, names: Sequence[str]) -> list[list[Fragment]]:
    return await files.describe(names)


@remote("cluster.remove")
async def remove(files: FragmentStore, names: Sequence[str], below: Stripe | None) -> None:
    await files.remove(names, below)


@remote("cluster.list_names")
async def list_names(files: FragmentStore, folder: str, after: str, most: int) -> list[str]:
    return await files.names(folder, after, most)


@remote("cluster.arrivals")
async def arrivals(
    files: FragmentStore, folder: str, since: Bookmark | None
) -> tuple[Bookmark, list[str] | None]:
    return await files.arrivals(folder, since)


@remote("cluster.check_writable")
async def check_writable(files: FragmentStore) -> None:
    await files.check_writable()


@remote("cluster.loss_mark")
async def loss_mark(files: FragmentStore) -> int:
    return await files.loss_mark()


def serve_fragments(server: Server, files: FragmentStore) -> None:
    server.provide(files, store, fetch, describe, remove, check_writable)
    server.provide(files, list_names, arrivals, loss_mark)


def connect_vault(dialer: Dialer, nodes: NodeList, leaving: NodeList = tuple) -> StripedVault:
    """The lists give the RPC addresses of storage nodes."""
    return StripedVault(nodes, partial(RemoteFragments, dialer), leaving)


@dataclass(frozen=True, slots=True)
class RemoteFragments:
    dialer: Dialer
    address: str

    async def store(self, name: str, fragment: Fragment, payload: bytes) -> Fragment:
        return await self.dialer.call(self.address, store, name, fragment, payload)

    async def fetch(self, name: str, fragment: Fragment, start: int, end: int) -> bytes | None:
        return await self.dialer.call(self.address, fetch, name, fragment, start, end)

    async def describe(self, names: Sequence[str]) -> list[list[Fragment]]:
        return await self.dialer.call(self.address, describe, list(names))

    async def remove(self, names: Sequence[str], below: Stripe | None) -> None:
        await self.dialer.call(self.address, remove, list(names), below)

    async def names(self, folder: str, after: str, most: int) -> list[str]:
        return await self.dialer.call(self.address, list_names, folder, after, most)

    async def arrivals(
        self, folder: str, since: Bookmark | None
    ) -> tuple[Bookmark, list[str] | None]:
        return await self.dialer.call(self.address, arrivals, folder, since)

    async def check_writable(self) -> None:
        await self.dialer.call(self.address, check_writable)

    async def loss_mark(self) -> int:
        return await self.dialer.call(self.address, loss_mark)
