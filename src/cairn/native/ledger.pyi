from typing import final

@final
class Intake:
    """Checks entries against a ledger's boot and fences, and holds them until they are synced.

    Any thread may call it. Entries come and go as MessagePack lists of `storage.ledger.Entry`.
    """

    def __init__(self, boot: int, /) -> None: ...
    def boot(self) -> int: ...
    def set_boot(self, boot: int, /) -> None: ...
    def append(self, boot: int, entries: bytes, /) -> bytes | None:
        """The shards whose entries were left out as fenced, or None if the boot is another.

        A malformed list raises `ValueError`, and none of it is taken.
        """
    def fence(self, shard: int, epoch: int, /) -> bytes:
        """Take no more from this epoch or earlier ones. Gives every shard's unsynced entries."""
    def begin(self) -> bytes | None:
        """The unsynced entries, if any. The one writer then calls `finish` or `abandon`."""
    def finish(self) -> None:
        """What `begin` gave is on disk, and a fence can find it there."""
    def abandon(self, boot: int, /) -> None:
        """Drop all that is unsynced, and change the boot in the same step."""
    def set_crowded(self, is_crowded: bool, /) -> None:
        """While it is, rounds from the exchange are ignored."""
    def plug(self) -> object:
        """The capsule by which the exchange brings it rounds. Only one in a process may give it."""
    def wait_until_sync_is_due(self) -> None:
        """Block until the exchange has brought a tick's rounds."""
    def step(
        self, kind: int = 0, node: int = 0, process: int = 0, number: int = 0, body: bytes = b"", /
    ) -> list[tuple[int, int, int, int, bytes]]:
        """In place of `plug`, for a simulated exchange: take a message, and give those to send."""
