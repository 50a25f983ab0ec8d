"""Three nodes, each asked directly, while one is paused or destroyed."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.accounts.members import eventually, register, share_room
from tests.accounts.test_account_data import send, to_device
from tests.accounts.test_encryption_keys import one_time

WHOAMI = "/account/whoami"


@pytest.fixture
def cluster(start_cairn):
    return start_cairn(nodes=3)


def urls(cluster):
    by_name = {node["name"]: node["client_url"] for node in cluster.status()["nodes"]}
    return [by_name[node.name] for node in cluster.nodes()]


def test_a_logout_holds_on_every_front_even_a_paused_one(cluster):
    fronts, sleeper = urls(cluster), cluster.nodes()[0]
    users = [register(cluster) for _ in range(12)]
    for user in users:
        for url in fronts:
            user.at(url).ok("GET", WHOAMI)
    for user in users[:6]:
        user.at(fronts[1]).ok("POST", "/logout")
        assert [user.at(url).refusal("GET", WHOAMI)[0] for url in fronts] == [401] * 3
    cluster.pause(sleeper)
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda user: user.at(fronts[1]).ok("POST", "/logout"), users[6:]))
        asked = [pool.submit(user.at(fronts[0]).refusal, "GET", WHOAMI) for user in users[6:]]
        cluster.resume(sleeper)
        assert [answer.result()[0] for answer in asked] == [401] * 6


def test_keys_messages_and_files_survive_a_lost_node(cluster):
    url, victim = urls(cluster)[1], cluster.nodes()[0]
    users = [register(cluster).at(url) for _ in range(9)]
    data = random.Random(4).randbytes(3 << 20)
    media = [user.upload(data) for user in users]
    for user in users:
        user.ok("POST", "/keys/upload", {"one_time_keys": one_time(range(60))})

    def work(user):
        claimed = []
        for number in range(60):
            if user is users[0] and number == 20:
                cluster.kill(victim)
                cluster.erase(victim)
            claimed += user.claim(user)
            send(user, number, user, user.device_id, number)
        return claimed

    with ThreadPoolExecutor(len(users)) as pool:
        for claimed in pool.map(work, users):
            assert sorted(claimed) == sorted(one_time(range(60)))
    for user, medium in zip(users, media, strict=True):
        assert to_device(user.sync()) == list(range(60))
        assert user.download(medium).content == data


def test_a_room_key_is_not_overtaken_and_a_rename_outlives_every_node(cluster):
    fronts = urls(cluster)
    sender, reader = register(cluster).at(fronts[0]), register(cluster).at(fronts[1])
    rooms = [share_room(sender, reader) for _ in range(20)]
    reader.sync()

    def talk():
        for number in range(60):
            send(sender, number, reader, reader.device_id, number)
            path = f"/rooms/{rooms[number % len(rooms)]}/send/test/{number}"
            sender.at(fronts[2]).ok("PUT", path, {"n": number})

    keys, messages = set(), set()

    def has_all(reply):
        keys.update(to_device(reply))
        for room in reply.get("rooms", {}).get("join", {}).values():
            events = room.get("timeline", {}).get("events", [])
            messages.update(event["content"]["n"] for event in events if event["type"] == "test")
        assert messages <= keys
        return len(messages) == 60

    with ThreadPoolExecutor() as pool:
        talking = pool.submit(talk)
        reader.sync_until(has_all)
        talking.result()

    nodes = cluster.nodes()
    sender.ok("PUT", f"/profile/{sender.user_id}/displayname", {"displayname": "Renamed"})
    cluster.kill(*nodes)
    cluster.restart(*nodes)
    cluster.wait_ready()
    for room_id in rooms:
        path = f"/rooms/{room_id}/state/m.room.member/{sender.user_id}"
        eventually(lambda path=path: reader.ok("GET", path)["displayname"] == "Renamed")
