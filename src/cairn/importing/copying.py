"""The order of a copy, and its cursors."""

from collections.abc import Awaitable, Callable
from contextlib import aclosing
from functools import partial

from cairn.importing.progress import ImportProgress
from cairn.importing.readers import copy_history, follow_history
from cairn.importing.shard.phase import count_left_out
from cairn.importing.synapse.accounts import (
    ACCOUNT_PARTS,
    CLOSING_PART,
    DEHYDRATED_PART,
    MEMBERSHIP_PART,
    RENAMING_PART,
)
from cairn.importing.synapse.bridges import copy_registrations, copy_unsent
from cairn.importing.synapse.catching_up import (
    catch_up,
    clear_way_for_events,
    copy_changes,
    count_changes,
    tidy_queue,
    with_all_events,
    with_all_memberships,
)
from cairn.importing.synapse.comparing import Comparison
from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.synapse.copier import Copier, CopyPart
from cairn.importing.synapse.following import EVENTS, index_positions
from cairn.importing.synapse.history import WHOLE_STREAM, plan_history
from cairn.importing.synapse.losses import MEASURED, damaged_rooms
from cairn.importing.synapse.media import MEDIA_PARTS
from cairn.importing.synapse.peers import QUEUE_PARTS, SERVER_KEY_PART
from cairn.importing.synapse.push import PUSHER_PART, start_pushers
from cairn.importing.synapse.reserved_names import RESERVED_PARTS
from cairn.importing.synapse.rooms import DIRECTORY_PARTS, ROOM_PART, backfill_part, copy_persisters
from cairn.importing.synapse.steps import Opening, in_light_groups, in_steps


def follow_settings(config: SynapseConfig, progress: ImportProgress) -> None:
    """If Synapse's settings have changed, the parts that they shape are to be copied again."""
    if progress.settings != config.digest:
        progress.settings, progress.is_copied = config.digest, False
        for part in (*ACCOUNT_PARTS, *RESERVED_PARTS, PUSHER_PART, *MEDIA_PARTS):
            progress.cursors.pop(part.name, None)


async def copy_everything(
    copier: Copier, progress: ImportProgress, save: Callable[[], Awaitable[None]]
) -> Comparison:
    """From wherever `progress` stands. Accounts go first, so that erasures precede all joins."""
    database, live = copier.database, progress.live

    def begin_stage(name: str, total: int, read_done: Callable[[], int]) -> None:
        progress.stage, progress.per_s, progress.left_s = name, 0.0, None
        copier.gauge.begin(total, read_done)

    async def copy_parts(*parts: CopyPart, opening: Opening | None = None) -> None:
        """A part that names events is read, from a running Synapse, in snapshots of `opening`."""
        for part in parts:
            await copy_part(part, opening if live else None)

    async def copy_part(part: CopyPart, opening: Opening | None) -> None:
        done, after = 0, progress.cursors.get(part.name, "")
        subjects = f"SELECT DISTINCT key FROM ({part.subjects}) subjects(key) WHERE key > %(after)s"

        async def copy_one(copier: Copier, key: str) -> None:
            nonlocal done
            await part.copy(copier, key)
            done += 1

        total = await database.value(f"SELECT count(*) FROM ({subjects}) every", after=after)
        begin_stage(part.name, total, lambda: done)
        async for rows in database.pages(f"{subjects} ORDER BY 1", after=after):
            keys, copy = [key for (key,) in rows], partial(copier.copy_each, copy=copy_one)
            if opening:
                await in_steps(copier, await in_light_groups(database, keys), opening, copy)
            else:
                await copy(keys)
            progress.cursors[part.name] = keys[-1]
            await save()

    async def begin_queue_stage(name: str, part: str | None) -> int:
        total, before = await count_changes(database, part), copier.followed
        begin_stage(name, total, lambda: copier.followed - before)
        return total

    async def copy_queued_events() -> None:
        await tidy_queue(database)
        total = await begin_queue_stage("the latest events", EVENTS)
        last = await clear_way_for_events(copier)
        async with aclosing(follow_history(copier, last, total)) as following:
            async for _, count in following:
                copier.followed += count

    if live:
        await index_positions(database)
    if not progress.is_copied:
        await copy_registrations(copier)
        await copy_parts(*ACCOUNT_PARTS)
        await copier.writer.await_posts()  # Accounts tell every shard of erasures.
        begin_stage("events", progress.events, lambda: progress.copied_events)
        bounds = (live.first_stream, live.last_stream) if live else WHOLE_STREAM
        plan = await plan_history(copier, *bounds, progress.owed_from)
        async with aclosing(copy_history(copier, plan, progress.stream, progress.events)) as copy:
            async for stream, count in copy:
                progress.stream = stream
                progress.copied_events += count
                progress.events = copier.gauge.counts()[1]
                await save()
        await copy_parts(backfill_part(bounds[0]))
        if live:
            await copy_queued_events()
        await copy_parts(ROOM_PART, opening=partial(with_all_events, copier))
        await copier.writer.await_posts()  # Rooms tell of memberships and of avatars.
        await copy_parts(MEMBERSHIP_PART, opening=partial(with_all_memberships, copier))
        await copy_parts(*RESERVED_PARTS)
        await copy_parts(*DIRECTORY_PARTS, PUSHER_PART, SERVER_KEY_PART, *MEDIA_PARTS)
        await copy_parts(*QUEUE_PARTS, CLOSING_PART, RENAMING_PART, DEHYDRATED_PART)
    if live:
        await copy_queued_events()
        await begin_queue_stage("the latest changes", None)
        await catch_up(partial(copy_changes, copier))
    comparison = Comparison(copier, bool(live))
    begin_stage("whatever differs", await comparison.count_subjects(), lambda: comparison.compared)
    await comparison.compare_all()
    await note_differences(copier, comparison, progress)
    begin_stage(progress.stage, 0, lambda: 0)  # Nothing is under way, so no rate is shown.
    progress.copied_events, progress.is_copied = progress.events, True
    await save()
    return comparison


async def note_differences(
    copier: Copier, comparison: Comparison, progress: ImportProgress
) -> None:
    shards = await copier.writer.cluster.call_all(count_left_out)
    left_out = {room_id: count for rooms in shards for room_id, count in rooms.items()}
    progress.note_losses(MEASURED, damaged_rooms(left_out) + comparison.losses())


async def copy_last_moments(copier: Copier) -> None:
    """What depends on where Synapse stops. Doing this again replaces it."""
    await copy_persisters(copier)
    await copier.open_shards()
    await copier.writer.await_posts()
    await start_pushers(copier)
    await copy_unsent(copier)
