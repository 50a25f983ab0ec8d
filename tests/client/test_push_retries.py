"""A notification is owed until its gateway has taken it."""

import json
from contextlib import suppress
from types import SimpleNamespace

import pytest

from cairn.runtime.errors import Unavailable
from cairn.services.push import gateway
from cairn.services.push.pushers import Pusher

PUSHER = Pusher("app", "key", "A", 0, "https://push.test", b'{"data": {"url": ""}}')
EVENTS = ["$a", "$b", "$c"]


@pytest.fixture
def deliver(monkeypatch):
    async def deliver(status_of):
        async def fetch(method, url, body, **_):
            event_id = json.loads(body)["notification"].get("event_id")
            if (status := status_of(event_id)) == 200 and event_id:
                taken.append(event_id)
            return SimpleNamespace(status=status, body=b"{}")

        taken = []
        monkeypatch.setattr(gateway, "web", lambda _: SimpleNamespace(fetch=fetch))
        messages = [gateway.Message({"event_id": each}, []) for each in EVENTS]
        past = gateway.Round()
        for _ in range(10):
            with suppress(Unavailable):
                await gateway.deliver(None, "@ada:a.test", PUSHER, messages, 1, past)
                return sorted(taken)
        raise Unavailable

    return deliver


async def test_one_404_loses_nothing(deliver):
    statuses = iter([404])
    assert await deliver(lambda _: next(statuses, 200)) == EVENTS


async def test_one_that_is_always_refused_holds_up_no_other(deliver):
    assert await deliver(lambda event_id: 413 if event_id == "$a" else 200) == EVENTS[1:]


async def test_a_gateway_that_stays_down_is_still_owed_the_round(deliver):
    with pytest.raises(Unavailable):
        await deliver(lambda _: 503)


async def test_one_that_gets_502s_stays_owed_and_the_others_come_once(deliver):
    asked = []
    with pytest.raises(Unavailable):
        await deliver(lambda event_id: asked.append(event_id) or (502 if event_id == "$a" else 200))
    assert (asked.count("$b"), asked.count("$c")) == (1, 1)


async def test_one_that_gets_502s_for_a_day_is_given_up(deliver, monkeypatch):
    failures = []

    def status_of(event_id):
        return 200 if event_id != "$a" else failures.append(event_id) or 502

    monkeypatch.setattr(gateway, "monotonic_s", lambda: len(failures) * 5 * 3600)
    assert await deliver(status_of) == EVENTS[1:]
    assert len(failures) == 6
