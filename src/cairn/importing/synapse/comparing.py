"""Comparing the copy with Synapse. What differs is copied again, and what still differs is a loss.

A running Synapse is compared in a snapshot whose changes have all been copied, so that no
difference is only a matter of time.
"""

from collections import defaultdict
from contextlib import nullcontext
from functools import partial
from typing import NamedTuple

from xxhash import xxh3_64_hexdigest

from cairn.cluster.shard.operations import shard_of
from cairn.importing.shard.inventory import Kind, Tally, take_inventory
from cairn.importing.synapse.catching_up import copy_changes, with_all_changes
from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.inventory import FAMILIES, Family, Inventory
from cairn.importing.synapse.losses import Loss, missing_files, uncopied_data
from cairn.importing.synapse.media import shard_of_upload
from cairn.importing.synapse.steps import Opening, in_groups, in_light_groups, in_steps
from cairn.importing.synapse.stored_json import clean_json
from cairn.importing.writer import several_at_once
from cairn.protocol.versions import ROOM_VERSIONS


class _Difference(NamedTuple):
    theirs: int
    ours: int
    digest: int
    """Of the items that only one side has."""


class Comparison:
    def __init__(self, copier: Copier, is_live: bool) -> None:
        self._copier = copier
        self._is_live = is_live
        self._caught_up: Opening = partial(with_all_changes, copier) if is_live else nullcontext
        self.compared = 0
        """Subjects."""
        self._differences: dict[tuple[str, Kind], _Difference] = {}
        self._values = {
            "expires": copier.config.accounts_expire,
            "has_passwords": copier.config.allows_passwords,
            "is_all_public": copier.config.serves_all_media,
            "versions": [*ROOM_VERSIONS],
        }

    async def count_subjects(self) -> int:
        counts = (f"(SELECT count(*) FROM ({family.subjects}) every)" for family in FAMILIES)
        return int(await self._copier.database.value(f"SELECT {'+'.join(counts)}", **self._values))

    async def compare_all(self) -> None:
        database = self._copier.database
        for family in FAMILIES:
            reconcile = partial(self._reconcile, family, family.inventories)
            async for rows in database.pages(family.subjects, **self._values):
                groups = await in_light_groups(database, [key for (key,) in rows])
                await in_steps(self._copier, groups, self._caught_up, reconcile)
                self.compared += len(rows)
        await self.compare_changes()

    async def compare_changes(self) -> int:
        """Copy all that were committed before the call, and compare. Gives their number."""
        count = await copy_changes(self._copier) if self._is_live else 0
        changed = self._copier.changed
        work = [
            partial(self._reconcile, family, [each], group)
            for family in FAMILIES
            for each in family.inventories
            for group in in_groups(list({key for part in each.followed for key in changed[part]}))
        ]
        changed.clear()
        await in_steps(self._copier, work, self._caught_up, lambda reconcile: reconcile())
        return count

    def losses(self) -> list[Loss]:
        files = [subject for subject, kind in self._differences if kind is Kind.UPLOAD]
        others = [
            f"{subject} ({kind.value}: {found.theirs:,} in Synapse, {found.ours:,} in the copy)"
            for (subject, kind), found in self._differences.items()
            if kind is not Kind.UPLOAD
        ]
        lost = sorted(
            (subject, kind.value, found.digest)
            for (subject, kind), found in self._differences.items()
            if kind is not Kind.UPLOAD
        )
        digest = xxh3_64_hexdigest(repr(lost).encode())
        return missing_files(len(files), files) + uncopied_data(others, digest)

    async def _reconcile(
        self, family: Family, inventories: list[Inventory], subjects: list[str]
    ) -> None:
        query = f"SELECT key FROM ({family.subjects}) s(key) WHERE key = ANY(%(only)s)"
        present = await self._copier.database.column(query, only=subjects, **self._values)
        for gone in set(subjects) - set(present):
            for each in family.inventories:
                self._differences.pop((gone, each.kind), None)
        differing = {key for each in inventories for key in await self._compare(each, present)}
        if differing:
            for key in differing:  # If this is cut short, they must not pass for copied twice.
                for each in family.inventories:
                    self._differences.pop((key, each.kind), None)
            await self._copier.copy_each(differing, family.copy_afresh)
            for each in family.inventories:
                await self._compare(each, list(differing))

    async def _compare(self, inventory: Inventory, subjects: list[str]) -> list[str]:
        """Gives the subjects that differ in a new way."""
        if self._copier.writer.access.level < inventory.from_level:
            return []
        theirs, ours = (
            await self._theirs(inventory, subjects),
            await self._ours(inventory, subjects),
        )
        differing = []
        for subject in subjects:
            known = self._differences.pop((subject, inventory.kind), None)
            source, copy = theirs[subject], ours.get(subject)
            if copy is not None and copy != source:
                found = _Difference(source.count, copy.count, source.digest ^ copy.digest)
                self._differences[subject, inventory.kind] = found
                if known is None or known.digest != found.digest:
                    differing.append(subject)
        return differing

    async def _theirs(self, inventory: Inventory, subjects: list[str]) -> dict[str, Tally]:
        tallies = defaultdict[str, Tally](Tally)
        query = f"SELECT * FROM ({inventory.items}) items(subject) WHERE subject = ANY(%(only)s)"
        async for rows in self._copier.database.pages(query, only=subjects, **self._values):
            for subject, *item in rows:
                if inventory.ends_in_json and item[-1] is not None:
                    item[-1] = clean_json(item[-1])
                tallies[subject].add(tuple(item))
        return tallies

    async def _ours(self, inventory: Inventory, subjects: list[str]) -> dict[str, Tally]:
        copier, kind, tallies = self._copier, inventory.kind, dict[str, Tally]()
        by_shard = defaultdict[int, list[str]](list)
        for subject in subjects:
            if kind is Kind.UPLOAD:
                by_shard[shard_of_upload(copier, subject)].append(subject)
            else:
                by_shard[shard_of(subject, copier.writer.cluster.shard_count)].append(subject)

        async def ask(index: int) -> None:
            tallies.update(await copier.writer.call(take_inventory, index, kind, by_shard[index]))

        await several_at_once(by_shard, ask)
        return tallies
