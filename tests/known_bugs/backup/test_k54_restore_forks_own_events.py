"""A send that waits for the restored server forks from our own lost events, and a restore beside
the running server signs two events for one transaction.

A client's send is waiting as the restored server starts. In the control it is made once the room
has caught up.
"""

import contextlib
import http.client
import json
import sqlite3
import threading

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.web import V3, call


@known_bug("restored-rooms", strict=False)
def test_k54_restore_forks_own_events(world):
    old, synapse = world.blank().create(), world.synapse().start()
    ada, bob = Member(old, "ada"), Member(synapse, "bob")
    room = ada.room()
    bob.join(room, old)
    first = ada.say(room, "before the backup")
    assert until(lambda: bob.sees(room, first), 20)
    old.must("backup", "--to", world.backups)
    lost = ada.say(room, "after the backup")
    assert until(lambda: bob.sees(room, lost), 20)

    new, sent = world.blank(like=old), []
    old.stop()
    new.must("restore", "--from", world.backups, "--budget", "5GB")

    def send(port):
        def once():
            with contextlib.suppress(OSError, http.client.HTTPException):
                body = {"msgtype": "m.text", "body": "after the restore"}
                return call(
                    port, "PUT", f"{V3}/rooms/{q(room)}/send/m.room.message/same", body, ada.token
                )[1].get("event_id")

        sent.append(until(once, 90, 0.05))

    sender = threading.Thread(target=send, args=[new.port], daemon=True)
    if not CONTROL:
        sender.start()
    new.up()
    assert until(lambda: ada.sees(room, lost), 60)
    if CONTROL:
        sender.start()
    sender.join()
    assert sent[0] and until(lambda: bob.sees(room, sent[0]), 30)
    with contextlib.closing(
        sqlite3.connect(f"file:{synapse.directory}/data/synapse.db?mode=ro", uri=True, timeout=30)
    ) as database:
        parents = {
            i: json.loads(text)["prev_events"]
            for i, text in database.execute("SELECT event_id, json FROM event_json")
        }

    def descends(event):
        return event == lost or any(map(descends, parents.get(event, [])))

    print(
        f"Expected our new event to descend from our lost one, {lost}. On Synapse its parents "
        f"are {parents[sent[0]]}, and the lost one's {parents[lost]}"
    )
    bug_if(not descends(sent[0]))
