"""A scene with a browser, a mailbox and another server, and the steps that need those."""

import asyncio
import hashlib
import json
import secrets
import time
from urllib.parse import urlencode

from sim.matrix.events import Event
from sim.matrix.signing import canonical, encode_base64
from tests.accounts.members import Device, Key
from tests.requests.scene import PASSWORD, Scene, parse
from tests.signon.provider import APP, at_consent, returned, sign_on
from tests.signon.steps import PAGES, query_of
from tests.signon.test_oauth import VERIFIER, App
from tests.signon.visitor import BASE_URL, Visitor


class OutsideScene(Scene):
    """A `browser` sends its fields as a form, with its cookies. A `peer` signs its request."""

    def __init__(self, server, mailbox, peers, peer):
        super().__init__(server)
        self.url, self.mailbox, self.visitor = (
            server.client_url,
            mailbox,
            Visitor(server.client_url),
        )
        self.signer, self.link = peer.signer, peers.link(peer)
        self.names |= {"far": peer.user(self.names["name"]), "peer": peer.name, "app": APP}
        self.names |= {"address": f"{self.names['name']}@example.org", "verifier": VERIFIER}

    def fill_in(self, line):
        (method, path, body, headers), who = super().fill_in(line), parse(line)[0]
        if who == "browser":
            cookies = "; ".join(map("=".join, self.visitor.session.cookies.items()))
            headers = {"Content-Type": "application/x-www-form-urlencoded", "Cookie": cookies}
            body = urlencode(json.loads(body)).encode()
        elif who == "peer":
            body = canonical(json.loads(body))
            signed = self.signer.authorization(method, path, self.names["server"], body)
            headers = {"Authorization": signed}
        return method, path, body, headers

    def learn(self, reply):
        super().learn(reply)
        self.names |= {name: reply[name] for name in reply.keys() & {"sid"}}

    def offer(self, event_id, pdu):
        self.names |= {"id": event_id, "pdu": json.dumps(pdu)}


def in_browser(step):
    """The step gives the names that it has learnt."""

    async def run(scene):
        scene.names |= await asyncio.to_thread(step, scene)

    return run


@in_browser
def read_mail(scene):
    return query_of(scene.mailbox.links_to(scene.names["address"])[-1])


@in_browser
def open_sign_in_page(scene):
    scene.visitor.open(BASE_URL + PAGES + "/account")
    return {"goal": scene.visitor.form()[1]["goal"]}


@in_browser
def open_account_page(scene):
    scene.visitor.open(BASE_URL + PAGES + "/account")
    scene.visitor.press("Sign in", username=scene.names["me"], password=PASSWORD)
    return {"token": scene.visitor.form("Sign out")[1]["token"]}


@in_browser
def pass_provider(scene):
    scene.visitor = at_consent(scene.names["name"], scene.url)
    return {"proof": scene.visitor.form()[1]["proof"]}


@in_browser
def sign_on_once(scene):
    return {"me": sign_on(scene.url, scene.names["name"]).user_id}


@in_browser
def authorize_app(scene):
    app = App(scene.url, "SPARE")
    scene.visitor.open(app.link())
    page = scene.visitor.press("Sign in", username=scene.names["me"], password=PASSWORD)
    return app.own | {"code": returned(page)["code"]}


async def name_token(scene):
    scene.names["token"] = scene.tokens["access_token"]


@in_browser
def sign_own_device(scene):
    user_id, device_id = scene.names["me"], scene.names["device"]
    device, master, signing = (
        Device(scene.url, scene.tokens["me"], user_id, device_id),
        Key(user_id),
        Key(user_id),
    )
    body = {"master_key": master.published("master")}
    body["self_signing_key"] = master.signed(signing.published("self_signing"))
    device.ok("POST", "/keys/device_signing/upload", body)
    return {"signed": json.dumps({user_id: {device_id: signing.signed(device.publish_keys()[1])}})}


def now_ms():
    return time.time_ns() // 10**6


async def join_from_afar(scene):
    scene.room = await scene.link.join(scene.names["room"], scene.names["far"])


def draft(kind):
    """The event that ends a handshake."""

    async def run(scene):
        asked = f"make_{kind}", scene.names["room"], scene.names["far"]
        fields = (await scene.link.read(*asked, ver="11")).ok()["event"]
        event = Event.sign(fields | {"origin_server_ts": now_ms()}, 11, scene.signer)
        scene.offer(event.id, event.pdu)

    return run


async def draft_new_name(scene):
    far, content = scene.names["far"], {"membership": "join", "displayname": secrets.token_hex()}
    await asyncio.sleep(0.002)  # Of two forks, the one with the later date wins.
    event = scene.room.build(scene.signer, far, "m.room.member", content, state_key=far)
    scene.offer(event.id, event.pdu)


async def date_receipt(scene):
    scene.names["now"] = str(max(now_ms(), int(scene.names.get("now", 0)) + 1))


def draft_invite(version):
    async def run(scene):
        names = scene.names
        names["away"] = f"!{names['name']}:{names['peer']}"
        pdu = {"type": "m.room.member", "content": {"membership": "invite"}, "depth": 5}
        pdu |= {"room_id": names["away"], "sender": names["far"], "state_key": names["me"]}
        pdu |= {"prev_events": [], "auth_events": [], "origin_server_ts": now_ms()}
        if version == 1:  # A redaction would leave this event as it is.
            pdu["event_id"] = f"${names['name']}:{names['peer']}"
            pdu["hashes"] = {"sha256": encode_base64(hashlib.sha256(canonical(pdu)).digest())}
            scene.offer(pdu["event_id"], scene.signer.sign(pdu))
        else:
            scene.offer((event := Event.sign(pdu, version, scene.signer)).id, event.pdu)

    return run
