"""A cutover holds each `/sync` for 1 to 4 s while that device's sends go through, so
matrix-js-sdk at its defaults hides the messages of those seconds, with no gap shown.
"""

import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member, proof

CLIENTS = Path(__file__).parents[2] / "real_clients"
DEVICE = """
import { createInterface } from "node:readline";
import { Console } from "node:console";
globalThis.console = new Console(process.stderr);
const sdk = await import("matrix-js-sdk");
let client;
const commands = {
  async start(baseUrl, proof) {
    const got = await sdk.createClient({ baseUrl }).loginRequest(proof);
    client = sdk.createClient({
      baseUrl, accessToken: got.access_token, userId: got.user_id, deviceId: got.device_id });
    await client.startClient({});
    while (!client.isInitialSyncComplete()) await new Promise((go) => setTimeout(go, 50));
  },
  say: (room, body) => client.sendTextMessage(room, body),
  async shown(id, scroll) {
    const room = client.getRoom(id);
    if (!room) return [];
    for (let n = 0; scroll && room.oldState.paginationToken !== null && n < 200; n++)
      await client.scrollback(room);
    return room.getLiveTimeline().getEvents().map((e) => e.getContent().body).filter(Boolean);
  },
};
for await (const line of createInterface({ input: process.stdin })) {
  const [name, ...words] = JSON.parse(line);
  const reply = await commands[name](...words).then(
    (result) => ({ result: result ?? null }), (error) => ({ error: String(error.stack) }));
  process.stdout.write(JSON.stringify(reply) + "\\n");
}
"""


class Js:
    """A device of matrix-js-sdk with its default options, which `tests/real_clients` changes."""

    def __init__(self, world, url, name):
        streams = {"stdin": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        command = "node", "--input-type=module", "-e", DEVICE
        self.process = world.spawn(*command, cwd=CLIENTS, **streams)
        self._call("start", url, proof(name))

    def say(self, room, body):
        self._call("say", room, body)

    def shown(self, room, scroll=False):
        """The texts in the timeline. With `scroll`, after going back as far as it will."""
        return self._call("shown", room, scroll)

    def _call(self, *command):
        print(json.dumps(command), file=self.process.stdin, flush=True)
        reply = json.loads(self.process.stdout.readline())
        assert "error" not in reply, reply["error"]
        return reply["result"]


@known_bug("cutover-hides-messages", strict=False)
def test_cutover_hides_messages_from_js_sdk(world):
    if not (CLIENTS / "node_modules").is_dir():
        pytest.skip("needs scripts/install-clients")
    old = world.cairn(nodes=3, shards=6)
    new = world.cairn(nodes=3, shards=6, standby=True, server_name=old.server_name)
    world.start()
    alice, bob = Member(old, "alice"), Member(old, "bob")
    room = alice.room()
    bob.join(room)
    js = Js(world, old.client_url, "bob")
    old.run("move", "start", "--to", str(new.data))
    said, stop = [], threading.Event()

    def chat():
        while not stop.is_set():
            for _ in range(3):
                alice.say(room, body := f"alice {len(said)}")
                said.append(body)
                time.sleep(0.08)
            js.say(room, body := f"bob {len(said)}")
            said.append(body)

    with ThreadPoolExecutor() as pool:
        chatting = pool.submit(chat)
        try:
            time.sleep(2)
            if not CONTROL:
                old.run("move", "cutover")
            time.sleep(6)
        finally:
            stop.set()
        chatting.result()
    alice.say(room, "last")
    assert until(lambda: "last" in js.shown(room), 30)
    shown = js.shown(room, scroll=True)
    stored = {
        e["content"].get("body")
        for e in alice.ok("GET", f"/rooms/{q(room)}/messages?dir=b&limit=1000")["chunk"]
    }
    assert stored >= set(said)
    hidden = [body for body in said if body not in shown]
    verdict(
        f"the client shows all {len(said)} acknowledged messages, after scrolling back",
        f"{len(hidden)} are not shown: {hidden[:3]}",
        not hidden,
    )
