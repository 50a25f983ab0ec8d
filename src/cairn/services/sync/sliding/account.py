"""The extensions that come from the user's own shard, and the labels by which lists filter."""

from msgspec import Raw
from msgspec.structs import replace

from cairn.accounts.account_data import GLOBAL, TAGS, Entry, room_account_data, tags_in
from cairn.accounts.changes import Changes, account_changes
from cairn.accounts.stream import EVERY_DEVICE
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.rooms.views.successors import DIRECT
from cairn.services.sync.account import account_event, key_counts, with_defaults
from cairn.services.sync.device_lists import DeviceLists
from cairn.services.sync.sliding.lists import Labels
from cairn.services.sync.sliding.request import Extensions
from cairn.services.sync.watcher import Watcher
from cairn.services.sync_tokens import ACCOUNT_STREAM, Token

MAX_TO_DEVICE = 100


class AccountExtensions:
    def __init__(self, watcher: Watcher) -> None:
        self.labels = Labels()
        self._watcher = watcher
        self._call = watcher.hub.front.cluster.call
        self.is_full = False
        """The last read was for a reply with rooms, and room keys may have been left out."""
        self._labelled_at = 0
        self._last: Changes | None = None
        self._last_asked: tuple[int, int, bool] | None = None
        """With these arguments, and no announcement since, the account has nothing to tell."""

    async def refresh_labels(self) -> bool:
        """Returns whether any may have changed."""
        watcher = self._watcher
        if self._labelled_at and watcher.reader.announced[EVERY_DEVICE] <= self._labelled_at:
            return False
        user_id = watcher.reader.user_id
        changes = await self._call(
            account_changes, user_id, watcher.device_id, self._labelled_at, 0
        )
        self._labelled_at = changes.position
        for room_id, kind, content in changes.account_data:
            if kind == TAGS:
                self.labels.tags[room_id] = set(tags_in(content))
            elif (room_id, kind) == (GLOBAL, DIRECT):
                lists = [v for v in decode_object(content).values() if isinstance(v, list)]
                self.labels.direct = {r for rooms in lists for r in rooms if isinstance(r, str)}
        return bool(changes.account_data)

    async def read(
        self,
        wanted: Extensions,
        token: Token,
        new_rooms: list[str],
        lists: DeviceLists,
        *,
        has_rooms: bool,
    ) -> tuple[JsonObject, bool]:
        """The extensions, and whether they hold news."""
        self.is_full = False
        if not (wanted.to_device.enabled or wanted.e2ee.enabled or wanted.account_data.enabled):
            return {}, False
        previous, is_first = self._last, ACCOUNT_STREAM not in token.streams
        changes = await self._changes(wanted, token, has_rooms)
        extensions: JsonObject = {}
        has_news, self.is_full = bool(changes.to_device), has_rooms and changes.is_full()
        if wanted.to_device.enabled:
            events = list(map(Raw, changes.to_device))
            heard = self._watcher.hub.front.cluster.tags[self._watcher.reader.home].recent
            numbers = changes.position, changes.era, *(heard[-1] if heard else ())
            next_batch = "_".join(map(str, numbers))
            extensions["to_device"] = {"next_batch": next_batch, "events": events}
        if wanted.e2ee.enabled:
            lists.changed.update(changes.devices_changed)
            extensions["e2ee"] = key_counts(changes)
            has_news |= previous is not None and key_counts(previous) != extensions["e2ee"]
        if wanted.account_data.enabled:
            entries, user_id = changes.account_data, self._watcher.reader.user_id
            if is_first:
                entries = with_defaults(user_id, entries)
            elif new_rooms:
                entries = await self._call(room_account_data, user_id, new_rooms) + entries
            extensions["account_data"] = _account_data(entries)
            has_news |= bool(entries)
        return extensions, has_news

    async def _acknowledged(self, since: str) -> int:
        """Nothing, for a token that was rolled back: newer messages have its positions."""
        reader = self._watcher.reader
        position, era, tagged, drawn = [*map(int, since.split("_")), 0, 0, 0][:4]
        tags = {reader.home: (tagged, drawn)} if tagged else {}
        token = Token(position, eras={reader.home: era}, tags=tags)
        await token.check_tags(self._watcher.hub.front.cluster)
        return token.memberships if await self._watcher.hub.survives(reader, token) else 0

    async def _changes(self, wanted: Extensions, token: Token, has_rooms: bool) -> Changes:
        watcher, to_device = self._watcher, wanted.to_device
        since = token.streams.get(ACCOUNT_STREAM, 0)
        acknowledged = await self._acknowledged(to_device.since or "0")
        announced = watcher.reader.announced
        latest = max(announced[EVERY_DEVICE], announced.get(watcher.device_id, 0))
        last, quiet = self._last, self._last_asked
        is_enabled = bool(to_device.enabled)
        if last and quiet and latest <= last.position:
            has_all = quiet[0] <= since and (
                not is_enabled or (quiet[2] and quiet[1] <= acknowledged)
            )
            if has_all:
                return replace(last, account_data=[], to_device=[], devices_changed=[])
        page = None if has_rooms else min(max(to_device.limit, 1), MAX_TO_DEVICE)
        limit = page if is_enabled else 0
        changes = self._last = await self._call(
            account_changes, watcher.reader.user_id, watcher.device_id, since, limit, acknowledged
        )
        token.streams[ACCOUNT_STREAM] = max(since, changes.position)
        token.note_era(watcher.reader.home, changes.era)
        asked = (changes.position, acknowledged, is_enabled)
        self._last_asked = None if changes.to_device else asked
        return changes


def _account_data(entries: list[Entry]) -> JsonObject:
    rooms: dict[str, list[Raw]] = {}
    for (room_id, kind), content in {entry[:2]: entry[2] for entry in entries}.items():
        rooms.setdefault(room_id, []).append(Raw(account_event(kind, content)))
    return {"global": rooms.pop(GLOBAL, []), "rooms": rooms}
