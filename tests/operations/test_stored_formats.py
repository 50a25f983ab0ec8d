"""What earlier releases stored opens whole. What a later one stored is refused, untouched."""

import asyncio
import json
import shutil
from contextlib import closing

import pytest

from cairn.cluster.commit import records
from cairn.cluster.levels import FIRST_LEVEL, NEWEST_LEVEL
from cairn.storage import checked_sqlite
from cairn.storage.log import Change
from cairn.storage.logs.embedded import EmbeddedLog
from sim.servers.cairn import Cairn
from sim.servers.ports import free_port
from tests.operations.keepsake import KEEPSAKES, OPTIONS, Member, observe
from tests.rigs.cairn import running_cairn

ARCHIVES = sorted(KEEPSAKES.glob("*.tar.xz"))


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_a_directory_from_an_earlier_release_opens_whole(archive, unpack, tmp_path, authority):
    for has_engines in (True, False):
        directory = tmp_path / str(has_engines)
        facts = unpack(archive, directory)
        handles, found = facts["handles"], stamp_of(directory)
        if not has_engines:
            shutil.rmtree(directory / "data/nodes/node1/engines")
        with running_cairn(directory, authority, **OPTIONS) as cairn:
            assert observe(cairn, handles) == facts["observed"]
            cairn.run("verify")
            room_id, bob = (
                handles["rooms"]["compacted"],
                Member(cairn, "bob", handles["tokens"]["bob"]),
            )
            ada = Member(cairn, "ada").sign_in()
            ada.sent = 1000
            event_id = ada.say(room_id, "Much later")
            news = bob.call("GET", f"/sync?since={handles['since']}")["rooms"]["join"][room_id]
            assert [event["event_id"] for event in news["timeline"]["events"]] == [event_id]
        assert "Traceback" not in cairn.log.read_text()
        assert stamp_of(directory) == max(found, FIRST_LEVEL)


def stamp_of(directory):
    return json.loads((directory / "data/cluster.json").read_text()).get("format", 1)


def in_the_log(data, statement, *values):
    (log,) = data.glob("nodes/*/log/**/log.sqlite")
    with closing(checked_sqlite.connect(log)) as database:
        return database.execute(statement, values).fetchall()


def newer_directory(data):
    charter = json.loads((data / "cluster.json").read_text())
    (data / "cluster.json").write_text(json.dumps({**charter, "format": 99, "roster": "changed"}))


def newer_log_file(data):
    in_the_log(data, "PRAGMA user_version = 99")


def newer_shards(data):
    async def stamp():
        log = EmbeddedLog(data / "nodes/node1/log", 64 << 20)
        await log.commit([Change(put=[(b"c/format", b"99")])])
        await log.close()

    asyncio.run(stamp())


def stored(data):
    files = {path: path.read_bytes() for path in data.glob("nodes/*/vault/*/*")}
    return files, in_the_log(data, "SELECT * FROM log"), in_the_log(data, "PRAGMA user_version")


@pytest.mark.parametrize("advance", [newer_directory, newer_log_file, newer_shards])
def test_a_newer_format_stops_the_server_with_a_clear_word(advance, unpack, tmp_path, authority):
    unpack(ARCHIVES[-1], tmp_path)
    cairn = Cairn(tmp_path, authority)
    advance(cairn.data)
    before = stored(cairn.data)
    ports = "--port", str(free_port()), "--federation-port", str(free_port())
    few = "--set", "processes.fronts=1", "--set", "processes.shard_workers=1"
    local = "--set", "http.tls_host=127.0.0.1"
    result = cairn.run("up", *ports, *few, *local, check=False, timeout_seconds=60)
    assert result.returncode == 1
    known = 2 if advance is newer_log_file else NEWEST_LEVEL
    assert f"has format 99, and this release reads {known}. Run the release that" in result.stderr
    assert "Traceback" not in result.stderr
    assert stored(cairn.data) == before


@pytest.mark.parametrize("decode", [records.decode_record, records.decode_segment])
def test_newer_records_are_not_misread(decode):
    with pytest.raises(ValueError, match="has format 2, and this release reads 1"):
        decode(b"\2" + records.encode_record({b"key": b"value"})[1:])
