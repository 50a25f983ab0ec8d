"""If the clock is an hour behind at a restore and at the first start, the backup's key has ended
before its last use, even once the clock is right. In the control it is right at the first start.
"""

from cairn.cluster.ownership.directory import ROTATIONS_KEY, encode
from cairn.federation.own_keys import after_restore, own_keys, parse_rotations
from cairn.move.taking_up_keys import date_restored_key
from cairn.protocol.signing import SigningKey
from cairn.runtime.clock import now_ms
from cairn.storage.log import Change, read_key
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import set_wall_clock


@known_bug("restored-keys")
async def test_slow_first_start_ends_key(tmp_path, monkeypatch):
    first, last_used_ms = SigningKey.generate("cairn.test"), now_ms()
    async with LocalCluster(tmp_path, shards=1) as local:
        rotations = after_restore(first, [], last_used_ms - 3_600_000)
        await local.log.commit([Change(put=[(ROTATIONS_KEY, encode(rotations))])])
        for offset_s in 0 if CONTROL else -3600, 0:
            set_wall_clock(monkeypatch, offset_s)
            await date_restored_key(local.log)
        rotations = parse_rotations(await read_key(local.log, ROTATIONS_KEY))
    bug_unless(own_keys(first, rotations)[0].expires_ms > last_used_ms)
