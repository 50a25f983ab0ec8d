"""Hydrogen in headless Chromium. `SCREENSHOT=docs/hydrogen.png` renews the manual's picture."""

import asyncio
import os

from sim.target import Target
from tests.client.readers import Member, bodies, timeline
from tests.real_clients.people import PASSWORD, register

NOTICE = "Earlier messages were removed"
# Hydrogen probes for these, and carries on without them.
OPTIONAL = ("dehydrated_device", "/.well-known/")


async def test_hydrogen_chats_and_scrolls_back_to_the_notice(cairn, sign_in, tmp_path):
    wren, rowan = [await Member(Target.of(cairn)).register(n, PASSWORD) for n in ("wren", "rowan")]
    room_id = await wren.create_room(name="Allotments", topic="Plots, seeds and the water rota")
    await rowan.join(room_id)
    lines = [f"Plot {number} is watered." for number in range(1, 121)]
    for number, line in enumerate(lines):
        await (wren, rowan)[number // 2 % 2].say(room_id, line)
    await asyncio.to_thread(cairn.run, "compact", "--room", room_id, "--keep-newest", "80")

    browser = await sign_in("hydrogen", cairn.client_url, "rowan")
    await browser.open_room("Allotments")
    await browser.say("Who has the shed key?")
    await wren.until(lambda reply: "Who has the shed key?" in bodies(timeline(reply, room_id)))
    await wren.say(room_id, "It is under the blue pot.")
    await browser.see("It is under the blue pot.")

    notice, *shown = await browser.scroll_back_to(NOTICE)
    await browser.screenshot(os.environ.get("SCREENSHOT", str(tmp_path / "hydrogen.png")))
    assert NOTICE in notice
    assert shown == [*lines[-80:], "Who has the shed key?", "It is under the blue pot."]
    assert [t for t in await browser.trouble() if not any(path in t for path in OPTIONAL)] == []
    for member in (wren, rowan):
        member.close()


async def test_hydrogen_talks_to_the_js_sdk_in_an_encrypted_room(cairn, sign_in):
    user_id, _ = [await register(cairn, name) for name in ("heath", "fern")]
    browser = await sign_in("hydrogen", cairn.client_url, "heath")
    desk = await sign_in("js", cairn.client_url, "fern")
    room_id = await desk.create_encrypted_room("Treasurers", [user_id])
    await browser.open_room("Treasurers")
    await browser.accept_invitation()
    await browser.say("Is this private?")
    assert await desk.read(room_id, await desk.await_message(room_id)) == "Is this private?"
    await desk.say(room_id, "From end to end.")
    await browser.see("From end to end.")
