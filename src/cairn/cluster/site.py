"""What a front's node gives it, for the services that need more than shards."""

import asyncio

from cairn.cluster.deployment.access import Access
from cairn.cluster.front import Front


class Site:
    access: Access
    """The cluster's directory, roster, log and vault. Set before the front starts."""

    def __init__(self, front: Front) -> None:
        self.is_stopping = asyncio.Event()
        """Set when the front starts to drain. Long polls should answer at once."""
