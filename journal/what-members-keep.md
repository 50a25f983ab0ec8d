# What members keep through a cut

Compaction was designed around what other servers need. Using Element Web on a compacted room showed what members need:
the pinned banner was empty, and new replies to an old thread appeared nowhere. A scripted peer showed a third thing: its
user's redaction of a compacted message was stored and never reached a device, which kept the text.

## Who may redact a body that has gone

Clients obey any redaction that they are given, so the server withholds one that has no right to its target. That right
depends on the target's sender, and the sender went with the body.

| Option | Why not |
|---|---|
| Deliver every redaction of a compacted message | Any member could wipe anyone's old messages from all devices |
| Fetch the target from a peer and check its hash | Needs a peer that still has it, and a private room may have none |
| Write senders down when the cut is made | A cut drops a range and reads no bodies. This would make it unpack all of them |
| A hash of the sender and their server in the record | Random bytes, so they pack badly |
| **The number of the sender's member event in the record** | Chosen. The write has it already, it is exact, and member events are never dropped |

Added bytes for each record, from the sealed tables' column codec on 1,024 synthetic records with Zipf senders:

| Senders in the room | Member event's number | 8-byte hash |
|---|---|---|
| 3 | 0.33 | 2.5 |
| 50 | 0.93 | 5.1 |
| 1,000 | 1.63 | 7.1 |
| 50,000 | 2.58 | 7.7 |

Records from before format 4 have no sender. Filling them in would read every stored message once, so those stay
redactable by moderators only after they are compacted.

## Pins and roots

A cut already copied some bodies aside for other servers, so keeping more looked like one line. Three things were in the way.

- **The anchor horizon stopped at the oldest held body.** That was harmless while bodies were held for hours. A message that
  is pinned for years would have kept every anchor after it for years. These bodies are now listed in a small table, the
  horizon passes them, and the tests for dead anchors and records spare them. Storing them under a second index by ID
  would have added a look-up to every new event.
- **Bundles die with the cut.** A pinned message would have shown its first wording and not its edit. Each cut now
  restamps the bundle and keeps the latest edit's body.
- **A reply can arrive while the cut is being made.** The pins and the newest threads are read again with the room held.

Keeping every root for ever would make each thread part of the floor. So a thread that is silent for the whole retained
history loses its root, and may still get a reply from a device that remembers it. `/threads` then lists the cut's notice
under the root's ID. `/event` still gives the compacted answer. This was tested against the API, not in a browser.
