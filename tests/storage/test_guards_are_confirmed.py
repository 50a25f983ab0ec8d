"""A member of etcd whose database is damaged misjudges a guard, and is not believed."""

import os
import re
from contextlib import suppress

import pytest

from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, read_key
from cairn.storage.logs.etcd import EtcdLog
from tests.rigs.waiting import eventually
from tests.storage.test_logs import ALLOWANCE, etcd_members, until_answered

TRUE, FLIPPED = b"the value as it was written", b"the value as it was writteN"


def flip(database):
    """In the file, which etcd maps too."""
    with database.open("r+b") as file:
        for found in re.finditer(TRUE, file.read()):
            os.pwrite(file.fileno(), FLIPPED, found.start())


@pytest.mark.parametrize("expected", [TRUE, FLIPPED], ids=["made", "refused"])
async def test_the_outcome_is_the_sound_members_or_unknown(tmp_path, expected):
    with etcd_members(tmp_path, 3) as (members, tls):
        log = EtcdLog(lambda: list(members), tls, ALLOWANCE)
        sound = EtcdLog(lambda: list(members)[::-1], tls, ALLOWANCE)
        await until_answered(lambda: sound.commit([Change(put=[(b"guard", TRUE)])]))
        await until_answered(lambda: read_key(log, b"guard"))

        async def is_misread():
            # etcd answers from a buffer of its latest writes, until it has flushed later ones.
            await until_answered(lambda: sound.commit([Change(put=[(b"later", b"")])]))
            flip(tmp_path / "m0/member/snap/db")
            alone = EtcdLog(lambda: list(members)[:1], tls, ALLOWANCE)
            try:
                return await until_answered(lambda: read_key(alone, b"guard")) == FLIPPED
            finally:
                await alone.close()

        await eventually(is_misread, 60)
        others = [Change([(b"no such row", b"")], [(b"x", b"")]), Change(put=[(b"y", b"")])]
        changes = [Change([(b"guard", expected)], [(b"written", b"yes")]), *others]
        truth = [expected == TRUE, False, True]
        with suppress(Unavailable):
            assert await log.commit(changes) == truth
        assert await until_answered(lambda: log.commit(changes)) == truth
        await log.close()
        await sound.close()
