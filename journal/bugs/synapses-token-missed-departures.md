# The first sync with Synapse's token named no departures

**Found by** a tester of moving in, a model.

**How it showed.** A member left an encrypted room just before the move. Other devices never got that user in `device_lists.left`.

**Cause.** A token with no place in a room is treated as a join, which brings only those who are there.

**Fix.** Such a token also gets everyone who has left the room, less those who share another with the reader. That holds after a restore too. Naming a user whom the client no longer tracks is harmless.

**Cost.** One more pass over the members of each encrypted or small room, in that one sync.

**Test.** `tests/importing/test_first_sync_tells_of_departures.py`, which was the expected failure.
