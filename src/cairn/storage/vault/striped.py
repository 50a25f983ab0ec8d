"""The vault as stripes of Reed-Solomon fragments across the storage nodes."""

from collections.abc import Awaitable, Callable, Sequence
from weakref import WeakValueDictionary

from cairn.runtime.errors import Unavailable
from cairn.storage.vault import Judge
from cairn.storage.vault.caretaker import Caretaker, pages_of_names
from cairn.storage.vault.fragment import Fingerprint, FragmentStore, checked_part, split_name
from cairn.storage.vault.mender import Mender
from cairn.storage.vault.peers import NodeList, Peers
from cairn.storage.vault.placement import Redundancy, spares
from cairn.storage.vault.reader import Reader
from cairn.storage.vault.writer import Writer


class StripedVault:
    def __init__(
        self, nodes: NodeList, store_at: Callable[[str], FragmentStore], leaving: NodeList = tuple
    ) -> None:
        """The lists are consulted at every call, so they may change at any time.

        To remove a node, move it from `nodes` to `leaving` until `mend` finds nothing at risk.
        """
        # A node whose disk is full is shunned for writing, and still good to read from.
        self._writing = Peers(nodes, leaving, store_at, lambda store: store.check_writable())
        self._reading = Peers(nodes, leaving, store_at, lambda store: store.loss_mark())
        self._reader = Reader(self._reading)
        self._writer = Writer(self._writing)
        self._mender = Mender(self._writing, self._reader, self._writer)
        self._caretakers: WeakValueDictionary[str, Caretaker] = WeakValueDictionary()

    def parity_cost(self) -> float:
        nodes = len(self._writing.nodes())
        return nodes / (nodes - spares(nodes))

    async def put(self, name: str, data: bytes) -> None:
        split_name(name)
        self._reader.remember(name, await self._writer.put(name, data))

    async def read(self, name: str, offset: int = 0, length: int | None = None) -> bytes:
        split_name(name)
        if offset < 0 or (length or 0) < 0:
            raise ValueError("A range of a blob cannot be negative")
        return await self._reader.read(name, offset, length)

    async def delete(self, names: Sequence[str]) -> None:
        for name in names:
            split_name(name)
            self._reader.forget(name)
        if not names:
            return
        peers, done = self._writing, dict[str, None]()
        try:
            done = await peers.ask_majority(lambda node: peers.store_at(node).remove(names, None))
        finally:
            for name in names:
                if caretaker := self._caretakers.get(split_name(name)[0]):
                    caretaker.note_deletion(name, done.keys())

    async def names(self, folder: str) -> set[str]:
        checked_part(folder)
        peers = self._writing
        nodes = list(await peers.ask_majority(lambda node: peers.store_at(node).loss_mark()))
        return {name async for page in pages_of_names(peers, folder, nodes) for name in page}

    def caretaker(self, folder: str, judge: Judge) -> Callable[[], Awaitable[None]]:
        caretaker = Caretaker(folder, judge, self._writing, self._mender, self.delete)
        self._caretakers[folder] = caretaker
        return caretaker.tend

    async def fingerprints(
        self, names: Sequence[str], *, needs_every_node: bool = False
    ) -> dict[str, set[Fingerprint]]:
        """What the fragments under each name claim to be part of. Empty for a name not stored."""
        peers = self._writing
        answers = (await peers.ask_majority(lambda n: peers.store_at(n).describe(names))).values()
        if needs_every_node and len(answers) < len(self._writing.everyone()):
            raise Unavailable("Every storage node must be running")
        return {
            name: {(f.stripe.size, f.stripe.checksum) for held in answers for f in held[number]}
            for number, name in enumerate(names)
        }

    async def mend(self, folder: str, names: Sequence[str]) -> int:
        found = await self.measure(folder, names)
        return sum(each.spare < spares(len(self._writing.nodes())) for each in found.values())

    async def measure(self, folder: str, names: Sequence[str]) -> dict[str, Redundancy]:
        """Mend the blobs, and say how each then stands. It goes by listings, and reads nothing."""
        return await self._mender.mend(folder, names)

    async def read_fragments(self, name: str, nodes: Sequence[str]) -> set[str]:
        """Have these nodes unlist a blob's damaged fragments. Returns those that did not answer."""
        split_name(name)
        return await self._mender.read_fragments(name, nodes)

    async def audit(self, name: str) -> int:
        split_name(name)
        return await self._mender.audit(name)

    def close(self) -> None:
        self._writing.close()
        self._reading.close()
