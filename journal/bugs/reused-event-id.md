# A second body under a known event ID was not judged

**Found by** two independent testers, both models: `rooms/reused_id_skips_auth`, `rooms/reused_id_opens_private_room` and `access/reused_event_id_reads_room`.

**How it showed.** In room versions 1 and 2, where senders choose IDs, a server had a harmless event stored and then sent another under its ID.
A member took the power levels, a stranger made a private room public, and a banned server was given the whole state by `send_join`.

**Cause.** A known ID was taken for a known event, and the first body's verdict overruled the second's refusal.

**Fix.** `arrival.identify`, which every way into a room passes, refuses an event whose redacted form differs from the stored one's.
An outlier message whose body was compacted cannot be compared, so it is judged afresh, and its own refusal stands.

**Cost.** Two encodings for each repeated event in those versions. A takeover that has happened is not undone. `cairn verify` names a room that has a state event under another's key, or one that its own auth events do not allow.

**Twins.** The handshakes and the import go through `identify`. In later versions the ID is the hash of that form.

**Test.** `tests/rooms/test_one_body_for_an_id.py`.
