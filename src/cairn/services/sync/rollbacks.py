"""Noticing that a token's positions are from a history that its shards no longer have."""

from cairn.services.sync.watcher import Watcher
from cairn.services.sync_tokens import Token


class TagChecks:
    """Which of a token's tags the shards have yet to vouch for."""

    def __init__(self, watcher: Watcher) -> None:
        self._watcher = watcher
        self._heard = watcher.hub.front.cluster.tags
        """Of the histories from which the token has its positions."""
        self.doubted: set[int] = set()
        """Shards that must judge the token's tag before any of their rooms is read."""

    def are_outdated(self) -> bool:
        """Whether the front has heard of other histories since the token was last doubted."""
        return self._watcher.hub.front.cluster.tags is not self._heard

    def doubt(self, token: Token) -> None:
        """Doubt each shard whose tag in the token this front has not heard."""
        cluster = self._watcher.hub.front.cluster
        self._heard, self.doubted = cluster.tags, token.unheard_tags(cluster)

    async def check(self, token: Token, shard: int) -> None:
        """Have a shard judge the token's tag, which ends the doubt."""
        cluster = self._watcher.hub.front.cluster
        heard = cluster.tags[shard]
        await token.check_tag(cluster, shard)
        if heard is not self._heard[shard]:
            self._heard = (*self._heard[:shard], heard, *self._heard[shard + 1 :])
        self.doubted.discard(shard)

    def give_latest(self, token: Token) -> None:
        """Put the latest tags in the token, but for those that are in doubt."""
        tags, heard, doubted = token.tags, self._heard, self.doubted
        for shard in token.eras:
            if (recent := heard[shard].recent) and shard not in doubted:
                tags[shard] = recent[-1]
