"""Status, metrics, probes and logs, on clusters that are well and on one that is half dead."""

import asyncio
import re
from pathlib import Path

from sim.clients import Client
from sim.remote.federation import Federation
from sim.target import Target
from tests.federation.scenes import Scene, text
from tests.operations.watching import ADMIN, Metrics, ask, operator_token, watcher_token
from tests.rigs.waiting import eventually

ALERTS = Path(__file__).parents[2] / "deploy/alerts.yml"
LATER = {
    "cairn_backup_lag_seconds",
    "cairn_floor_full_in_seconds",
    "cairn_history_start_timestamp_seconds",
    "cairn_budget_cut_timestamp_seconds",
}
"""They appear with a continuous backup, after an hour, and after a cut."""


async def test_any_node_reports_on_all_even_without_a_majority(start_cairn, new_user):
    cairn = start_cairn(nodes=3, shards=4)
    token, urls = watcher_token(cairn), [node["client_url"] for node in cairn.status()["nodes"]]
    ada = await new_user(cairn)
    room_id = await ada.create_room()
    for number in range(30):
        path = f"/_matrix/client/v3/rooms/{room_id}/send/m.room.message/{number}"
        assert ask(urls[number % 3], path, ada.access_token, "PUT", text(number)).status == 200
    events = len(await ada.history(room_id))

    def is_counted(url):
        metrics = Metrics(url, token)
        counts = metrics.total("request_seconds_count", kind="send"), metrics.total("events_total")
        shards = metrics.total("node_shards"), metrics.total("unserved_shards")  # One may move.
        is_whole = shards == (4, 0) and metrics.total("rooms") == 1
        return counts == (30, events) and is_whole and metrics

    for url in urls:
        metrics = await eventually(lambda url=url: is_counted(url))
        assert metrics.total("request_seconds_count", kind="send", node="node2") == 10
        assert metrics.total("node_up") == 3
        assert [ask(url, path).status for path in ("/health", "/ready")] == [200, 200]
    watched = set(re.findall(r"cairn_\w+", ALERTS.read_text()))
    assert watched - {sample.name for sample in metrics.samples} == LATER

    nodes = cairn.nodes()
    cairn.kill(nodes[2])
    status = await eventually(lambda: (found := cairn.status())["ready"] and found)
    assert (status["healthy"], status["can_lose"]) == (False, 0)
    assert any("cairn node replace node3" in problem for problem in status["problems"])

    cairn.pause(nodes[1])
    try:
        await eventually(lambda: ask(urls[0], "/ready").status == 503)
        assert ask(urls[0], "/ready", method="OPTIONS").status == 503
        assert ask(urls[0], "/health").status == 200
        metrics = Metrics(urls[0], token)
        assert [metrics.total(n) for n in ("node_up", "ready", "unserved_shards")] == [1, 0, 4]
        result = cairn.run("status", check=False, timeout_seconds=20)
        assert result.returncode == 1
        assert "needs a majority" in result.stdout
        assert "node2 is down" in result.stdout
        assert "History: not known just now" in result.stdout
    finally:
        cairn.resume(nodes[1])
    await eventually(lambda: ask(urls[0], "/ready").status == 200, 60)


async def test_status_tells_of_history_and_of_slow_and_absent_servers(
    start_cairn, new_user, authority
):
    # One front, as each keeps its own survey, and a second might answer with an older one.
    cairn = start_cairn(shards=4, settings={"federation.patience": "1s", "processes.fronts": "1"})

    async def status_with(check):
        async def look():
            status = await asyncio.to_thread(cairn.status)
            return status["history"] and check(status) and status

        return await eventually(look, 60)

    with Federation(authority.issue(), Target.of(cairn)) as peers:
        scene = await Scene.set(await new_user(cairn), peers)
        for number in range(5):
            await scene.alice_says(number)
        status = await status_with(lambda status: not status["federation"]["lagging"])
        assert status["history"]["complete_since_ms"] is None
        await asyncio.to_thread(cairn.run, "compact", "--keep-newest", "2")
        await status_with(lambda status: status["history"]["complete_since_ms"])

        async def history_in_words():
            shown = (await asyncio.to_thread(cairn.run, "status")).stdout
            return "not known" not in shown and shown

        assert "History: complete for the last" in await eventually(history_in_words, 60)

        scene.peer.delay_seconds, scene.peer.refused = 15, {"send"}
        await scene.alice.send(scene.room.id, text("slow"))
        status = await status_with(lambda status: status["federation"]["lag_ms"] > 1000)
        assert status["federation"]["lagging"][0]["server"] == scene.peer.name
        await status_with(lambda status: status["federation"]["absent_servers"] == 1)


async def test_logs_hold_no_secret_even_at_the_debug_level(start_cairn):
    cairn = start_cairn(nodes=3, shards=4, settings={"processes.log_level": "debug"})
    password, words, wrong = "correct horse staple", "a private remark", "a mistyped password"
    ada = await Client(Target.of(cairn)).register("ada", password)
    room_id = await ada.create_room()
    await ada.send(room_id, text(words))
    secrets = [password, words, wrong, ada.access_token, cairn.shared_secret]
    secrets += [operator_token(cairn), watcher_token(cairn)]
    secrets += [cairn.run("key", "export").stdout.split()[-1]]
    cairn.run("key", "rotate")
    secrets += [cairn.run("key", "export").stdout.split()[-1]]
    for pem in (cairn.identity.key, *(cairn.data / "secrets").glob("*.key")):
        secrets += [line for line in pem.read_text().splitlines() if len(line) == 64]
    cairn.run("user", "add", "bob", "--password", password)
    cairn.kill(cairn.nodes()[2])
    login = {"type": "m.login.password", "user": "ada", "password": wrong}
    for path, token, method, body in [
        ("/_matrix/client/v3/login", None, "POST", login),
        ("/_matrix/client/v3/login", None, "POST", f'{{"password": "{password}"'),
        (f"/_matrix/client/v3/sync?access_token={ada.access_token}&since=x", None, "GET", None),
        (f"/_matrix/client/v3/nothing?access_token={ada.access_token}", None, "GET", None),
        (f"{ADMIN}/overview", ada.access_token, "GET", None),
        (f"{ADMIN}/budget", watcher_token(cairn), "GET", None),
    ]:
        assert 400 <= ask(cairn.client_url, path, token, method, body, timeout_s=60).status < 500
    ada.close()
    cairn.stop()
    logs = "".join(f.read_text() for f in [cairn.log, *cairn.data.glob("nodes/*/process-logs/*")])
    assert '"level":"debug"' in logs
    assert [secret for secret in secrets if secret in logs] == []
