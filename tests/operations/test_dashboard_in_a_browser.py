"""The dashboard, in Chromium."""

import asyncio

import pytest
from selenium.webdriver.common.by import By

from sim.remote.federation import Federation
from sim.target import Target
from tests.federation.scenes import Scene, text
from tests.operations.browsing import chromium
from tests.operations.watching import ask, operator_token
from tests.rigs.waiting import eventually

MARKUP = "<b id=made>x</b><img src=/made onerror=\"document.title='ran'\">"
PASSWORD = "a long enough password"


@pytest.fixture
def browser(tmp_path):
    with chromium(tmp_path / "profile") as browser:
        yield browser


async def shows(browser, panel, words):
    script = "const e = document.getElementById(arguments[0]); return e.offsetParent && e.innerText"
    await eventually(lambda: words in (browser.execute_script(script, panel) or ""), 60)


def sign_in(browser, user, password):
    for name, value in (("user", user), ("password", password)):
        field = browser.find_element(By.NAME, name)
        field.clear()
        field.send_keys(value)
    browser.find_element(By.CSS_SELECTOR, "#sign-in button").click()


def forecast(browser):
    """The panel's text for a server that is two days old, which no test can wait for."""
    day = 86_400_000
    budget = {"floor_bytes": 12e6, "usable_bytes": 52e6, "floor_growth_per_day": 1e6}
    budget |= {"days_until_full": 40, "floor_history": [[0, 10e6], [day, 11e6]]}
    script = """
        const [survey, done] = arguments;
        import("/_cairn/dashboard/panels.js").then(({ forecast }) => {
            const [plot, , words] = forecast({ outlook: { survey } });
            const isDrawn = plot.querySelector(".dashed") && !plot.outerHTML.includes("NaN");
            done(isDrawn && words.textContent);
        });"""
    return browser.execute_async_script(script, {"budget": budget, "time_ms": 2 * day})


async def test_only_an_admin_gets_in_and_leaves_no_session(start_cairn, browser):
    cairn = start_cairn(shards=4)
    cairn.run("user", "add", "ada", "--admin", "--password", PASSWORD)
    cairn.run("user", "add", "bob", "--password", PASSWORD)
    browser.get(f"{cairn.client_url}/_cairn/dashboard#guessed")
    await shows(browser, "refusal", "token")
    sign_in(browser, "bob", PASSWORD)
    await shows(browser, "refusal", "not a server admin")
    assert cairn.server_name not in browser.page_source
    sign_in(browser, "ada", PASSWORD)
    await shows(browser, "verdict", "Healthy")
    await shows(browser, "rooms", "no rooms yet")

    def devices(name):
        path = f"/_synapse/admin/v2/users/@{name}:{cairn.server_name}/devices"
        return ask(cairn.client_url, path, operator_token(cairn)).json()["devices"]

    assert "grows by 1 MB a day, and leaves no room for messages in 40 days" in forecast(browser)
    assert len(devices("ada")) == 1
    browser.find_element(By.ID, "sign-out").click()
    await eventually(lambda: devices("ada") == devices("bob") == [])
    assert not browser.find_element(By.ID, "board").is_displayed()


async def test_every_panel_follows_the_cluster(start_cairn, new_user, authority, browser):
    cairn, standby = await asyncio.gather(
        asyncio.to_thread(start_cairn, nodes=3, shards=4, budget="2GB"),
        asyncio.to_thread(start_cairn, standby=True),
    )
    with Federation(authority.issue(), Target.of(cairn)) as peers:
        scene = await Scene.set(await new_user(cairn), peers)
        await scene.alice.set_state(scene.room.id, "m.room.name", {"name": MARKUP})
        for number in range(20):
            await scene.alice_says(number)
        browser.get(cairn.run("dashboard").stdout.strip())
        await shows(browser, "tiles", "3 of 3 up")
        assert "#" not in browser.current_url
        await shows(browser, "rooms", MARKUP)
        await shows(browser, "tiles", "of 2 GB")
        await shows(browser, "disk", "logs")
        await shows(browser, "forecast", "The floor")
        await shows(browser, "latency", "Sends, median")
        await shows(browser, "throughput", "Events a second")
        await eventually(lambda: browser.find_elements(By.CSS_SELECTOR, "#latency path.line"), 60)

        scene.peer.delay_seconds = 50
        await scene.alice.send(scene.room.id, text("slow"))
        await asyncio.to_thread(cairn.run, "compact", "--keep-newest", "5")
        await shows(browser, "peers", scene.peer.name)
        await shows(browser, "compaction", MARKUP)
        await asyncio.to_thread(cairn.run, "move", "start", "--to", str(standby.data))
        await shows(browser, "move", "4 of 4")
        cairn.kill(cairn.nodes()[2])
        await shows(browser, "problems", "node3 is down")
        await shows(browser, "verdict", "Degraded")

    assert not browser.find_elements(By.ID, "made")
    fetched = browser.execute_script("return performance.getEntries().map(entry => entry.name)")
    origin = browser.current_url.partition("/_cairn/")[0]
    assert {url.partition("/_cairn/")[0] for url in fetched if "://" in url} == {origin}
    assert browser.get_log("browser") == []
    cairn.stop()
    await shows(browser, "verdict", "No answer")
