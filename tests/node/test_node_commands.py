"""Settings and commands, as an operator meets them."""

import json
import socket
import ssl
import subprocess
import sys
from pathlib import Path

import pytest

from cairn.cluster.deployment.certificates import issue
from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.settings import Settings
from cairn.federation.settings import FederationSettings
from cairn.node.directories import NodeDirectory
from cairn.node.etcd.binary import Release, stored_obstacle
from cairn.node.sections import known_sections
from cairn.node.settings import ProcessSettings
from cairn.node.settings_file import load_settings
from sim.clients import Client
from sim.servers.ports import free_port
from sim.target import Target
from tests.rigs.waiting import eventually


def run(directory, *arguments):
    command = [Path(sys.executable).parent / "cairn", *arguments, "--dir", directory]
    return subprocess.run(command, capture_output=True, text=True, input="", timeout=120)


def test_overrides_win_over_the_file_and_need_no_quotes(tmp_path):
    (file := tmp_path / "cairn.toml").write_text('[processes]\nfronts = 3\ndrain_timeout = "1m"')
    overrides = [
        "processes.fronts=5",
        "registration.shared_secret=1234",
        "federation.allow_networks=127.0.0.0/8, ::1/128",
        'federation.hosts={"a.example": "127.0.0.1:1"}',
        "federation.hosts.b.example=127.0.0.1:2",
    ]
    settings = Settings(load_settings(file, overrides))
    processes, federation = settings.of(ProcessSettings), settings.of(FederationSettings)
    assert (processes.fronts, processes.drain_timeout) == (5, 60)
    assert settings.tables["registration"] == {"shared_secret": "1234"}
    assert list(federation.allow_networks) == ["127.0.0.0/8", "::1/128"]
    assert federation.hosts == {"a.example": "127.0.0.1:1", "b.example": "127.0.0.1:2"}


@pytest.mark.parametrize(
    ("text", "override", "message"),
    [
        ("", "registration.opne=true", "Did you mean registration.open"),
        ("[proceses]\nfronts = 1", None, "Did you mean processes.fronts"),
        ("fronts = 1", None, "put `fronts` under"),
        ("[processes", None, "not valid TOML"),
        ("", "registration.open", "TABLE.KEY=VALUE"),
        ("", "registration.open=yes please", "registration.open is wrong. Write true or false"),
        ("", "processes.fronts=-1", "processes.fronts is wrong. Expected `int` >= 0"),
        ("", "processes.log_level=loud", "Choose from debug, error, info, warning"),
        ("", "processes.drain_timeout=soon", "drain_timeout is wrong. Expected a duration"),
        ("", "tls.key=a.pem", "Give both tls.certificate and tls.key"),
        ('[tls]\nkey = "none.pem"', "tls.certificate=none.pem", "must name a PEM certificate"),
    ],
)
def test_a_wrong_setting_is_named_with_its_fix(tmp_path, text, override, message):
    (file := tmp_path / "cairn.toml").write_text(text)
    with pytest.raises(SetupError) as refusal:
        load_settings(file, [override] if override else [])
    assert message in str(refusal.value)


def test_the_manual_lists_every_setting():
    manual = (Path(__file__).parents[2] / "docs" / "settings.md").read_text()
    sections = known_sections().items()
    names = [f"{table}.{key}" for table, section in sections for key in section.__struct_fields__]
    assert [name for name in names if f"`{name}`" not in manual] == []


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--nodes=3", "--budget=100MB"], "give at least 1.2 GB"),
        (["--budget=lots"], "such as 600GB"),
        (["--server-name=not a name"], "is not a server name"),
    ],
)
def test_a_refused_cluster_leaves_nothing_behind(tmp_path, options, message):
    ports = [f"--port={free_port()}", f"--federation-port={free_port()}"]
    result = run(tmp_path / "data", "up", *ports, *options)
    assert result.returncode == 1
    assert message in result.stderr
    assert not (tmp_path / "data").exists()


def test_a_directory_is_private_and_a_newer_format_is_refused(tmp_path):
    assert "There is no cluster" in run(tmp_path, "status").stderr
    options = ["init", "--server-name=example.org", "--node=127.0.0.1", "--set=limits.rate=false"]
    assert run(tmp_path, *options).returncode == 0
    assert "rate = false" in (tmp_path / "cairn.toml").read_text()
    assert not [path for path in tmp_path.rglob("*") if path.stat().st_mode & 0o077]
    assert "already holds" in run(tmp_path, *options).stderr

    charter = json.loads((tmp_path / "cluster.json").read_text())
    ours = charter["format"]
    newer = {**charter, "format": ours + 1, "roster": "new"}
    (tmp_path / "cluster.json").write_text(json.dumps(newer))
    refusal = run(tmp_path, "node", "run").stderr
    assert f"has format {ours + 1}, and this release reads {ours}" in refusal


async def test_a_server_keeps_its_accounts_and_identity_across_restarts(start_cairn):
    server = start_cairn()
    made = server.report("user", "add", "ada")
    assert "already exists" in server.run("user", "add", "ada", check=False).stderr
    assert "in use by process" in server.run("up", check=False).stderr
    assert "in use by process" in server.run("node", "run", check=False).stderr
    assert "cairn move" in server.run("node", "add", check=False).stderr
    assert "is healthy" in server.run("status").stdout

    server.stop()
    assert server.run("status", check=False).returncode == 1
    ports = [f"--port={server.port}", f"--federation-port={server.federation_port}"]
    assert "--engine rocksdb" in server.run("up", "--engine=sqlite", *ports, check=False).stderr
    server.start()
    client = await Client(Target.of(server)).login("ada", made["password"])
    assert client.user_id == made["user_id"]
    await eventually(lambda: abs(server.status()["disk_bytes"] - server.disk_bytes()) < 1_000_000)


def test_parts_of_two_clusters_are_not_run_as_one(start_cairn):
    one, other = start_cairn(shards=2), start_cairn(shards=2)
    one.stop()
    other.stop()
    for part, reason in [
        ("nodes", "holds the data of node1 of cluster"),
        ("secrets", "is not from"),
    ]:
        (one.data / part).rename(one.directory / part)
        (other.data / part).rename(one.data / part)
        result = one.run("node", "run", check=False)
        assert result.returncode == 1
        assert reason in result.stderr


@pytest.mark.parametrize("damaged", [b"", bytes(34), b"node1 of cluster 4e"])
def test_a_damaged_mark_keeps_no_node_out(tmp_path, damaged):
    directory = NodeDirectory(Home(tmp_path), "node1")
    (wal := directory.etcd / "member" / "wal").mkdir(parents=True)
    (wal / "0.wal").touch()
    for path in (directory.path / "belongs-to", directory.etcd_release):
        path.write_bytes(damaged)
    directory.check_belonging("4e76")
    assert stored_obstacle(directory, Release(3, 6, 9)) is None
    with pytest.raises(SetupError, match="node1 of cluster 4e76, but"):
        directory.check_belonging("ffff")


def test_internal_ports_admit_only_members(start_cairn, authority):
    server = start_cairn(nodes=3)
    node = Home(server.data).read_charter().roster.nodes[0]
    stranger, member = authority.issue(), issue(Home(server.data))
    contexts = [ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT) for _ in range(2)]
    contexts[1].load_cert_chain(stranger.certificate, stranger.key)
    for context in contexts:
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    for address in (
        node.address(),
        node.worker_address(0),
        node.ledger_address,
        node.log_address,
        node.log_peer_address,
    ):
        assert [is_admitted(address, context, 30) for context in contexts] == [False, False]
        # Only its own generation's members may talk to a member of etcd as its peers.
        is_peers = address == node.log_peer_address
        patience_s = 30 if is_peers else 1
        assert is_admitted(address, member.context(is_server=False), patience_s) != is_peers
    run = server.nodes()[1].directory / "run"
    contexts[0].load_cert_chain(run / "etcd-cert-file.pem", run / "etcd-key-file.pem")
    assert is_admitted(node.log_peer_address, contexts[0], 1)


def is_admitted(address, context, patience_s):
    """Under TLS 1.3, a refused client learns of it on its first read."""
    try:
        with context.wrap_socket(socket.create_connection(address.split(":"), 30)) as connection:
            connection.settimeout(patience_s)
            return connection.recv(1) != b""
    except TimeoutError:
        return True
    except OSError:
        return False
