"""A cutover is refused if the new cluster's certificate or settings would do harm."""

import math

import pytest

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.deployment.profiles import Certificate, NodeProfile
from cairn.cluster.directory import declaration_key, encode
from cairn.move.comparison import compare, merged
from cairn.storage.log import Change
from tests.move.moving_rig import in_thread, move, refusal, start_pair

NOW_MS = 1000


def profile(*names, self_signed=False, expires_ms=2000, **tables):
    return NodeProfile(tables, Certificate(list(names), self_signed, expires_ms) if names else None)


DELEGATING = {"delegate_to": "m.a.test:443"}


@pytest.mark.parametrize(
    ("old", "new", "hazard"),
    [
        (profile("a.test"), profile("a.test", "b.test"), None),
        (profile(), profile(), None),
        (profile("m.a.test"), profile("*.a.test"), None),
        (profile("a.test"), profile("m.a.test", federation=DELEGATING), None),
        (profile(history={"min_age": "1d"}), profile(history={"min_age": "30d"}), None),
        (profile(media={"max_age": "1d"}), profile(), None),
        (profile("a.test"), profile(), "self-signed"),
        (profile("a.test"), profile("a.test", self_signed=True), "self-signed"),
        (profile("a.test"), profile("a.test", expires_ms=999), "expired"),
        (profile("a.test", "www.a.test"), profile("www.a.test"), "not for a.test"),
        (profile("a.test"), profile("*.a.test"), "not for a.test"),
        (profile(federation=DELEGATING), profile(), "federation.delegate_to is not set"),
        (profile(federation={"notaries": []}), profile(), "federation.notaries is not set"),
        (profile(federation={"notaries": []}), profile(federation={"notaries": []}), None),
        (profile(federation={"notaries": ["n"]}), profile(federation={"notaries": []}), "is empty"),
        (profile(history={"min_age": "30d"}), profile(), "history.min_age is lower"),
        (profile(), profile(media={"max_age": "30d"}), "uploads will be deleted"),
    ],
)
def test_what_is_a_hazard(old, new, hazard):
    found = compare("a.test", old, {"x": old, "y": new, "z": None}, NOW_MS)
    assert [each.startswith("On the new y:") and hazard in each for each in found.hazards] == (
        [True] if hazard else []
    )
    assert "z is down, and was not compared." in found.differences


def test_a_setting_that_any_old_node_has_is_needed():
    old = merged([profile(), profile(federation=DELEGATING)])
    assert "delegate_to is not set" in compare("a.test", old, {"x": profile()}, NOW_MS).hazards[0]


async def test_the_old_cluster_is_judged_by_the_ages_in_force(start_cairn):
    """They are those of a node that is down."""
    hasty = {"media.max_age": "1d"}
    old, new = await start_pair(
        start_cairn, {"nodes": 3, "shards": 2, "settings": hasty}, {"settings": hasty}
    )
    old.kill(careful := old.nodes()[-1])
    await in_thread(old.wait_ready)
    access, row = Access(Home(old.data)), encode({"media.max_age": math.inf})
    await access.log.commit([Change(put=[(declaration_key(careful.name), row)])])
    await access.close()
    await move(old, "start", "--to", new.data)
    assert "uploads will be deleted" in await refusal(old, "cutover")


async def test_a_rehearsal_and_a_cutover_are_refused_until_forced(start_cairn):
    bare = {"tls.certificate": "", "tls.key": ""}
    kept = {"history.min_age": "30d"}
    old, new = await start_pair(start_cairn, {"settings": kept}, {"settings": bare})
    status = await move(old, "start", "--to", new.data)
    assert len(status["hazards"]) == 2
    assert "registration.shared_secret" in status["differences"][0]
    for options in (["--rehearse"], []):
        reason = await refusal(old, "cutover", *options)
        assert "self-signed" in reason
        assert "history.min_age is lower" in reason
    assert (await move(old, "status"))["phase"] == "copying"
    assert (await move(old, "cutover", "--force"))["is_active"]


async def test_a_new_node_that_is_down_is_judged_as_it_last_ran(start_cairn):
    kept = {"history.min_age": "30d"}
    old, new = await start_pair(start_cairn, {"settings": kept, "shards": 2}, {"nodes": 3})
    await move(old, "start", "--to", new.data)
    *_, last = new.nodes()
    new.kill(last)
    await in_thread(new.wait_ready)
    assert f"{last.name}: history.min_age is lower" in await refusal(old, "cutover")
