# A room that was sent whole hid bans, joins and redactions

**Found by** two testers, both models, one with matrix-js-sdk.

**How it showed.** A device gave room keys to a banned member, and none to a new one. It took a rejoin, a restore, a move from Synapse, or a token past the anchor horizon. After the middle two it also kept redacted texts.

**Cause.** A whole room was taken for a first one. But a client merges it into what it has, and a lazy one never asks for the members again. A token that knew no room was taken for a device that had none.

**Fix.** If the device's state is known, it gets the difference beside the whole state. If not, it gets every member, and stand-ins for removed keys.
The front marks a token that knows nothing by owing it every redaction. 0.6.0's shards understand that field, so nothing waits for a level.

A tester found two faults in that. The stand-ins named events that the reader may not see, which are now left out. And old ones could end a timeline, so the last now takes the place that the device had reached.

**An option that lost.** Placing Synapse's token in each room would send less, but helps neither a restore nor the horizon.

**Cost.** The first sync after a restore or a move is as large as one that is not lazy, and is followed by the rooms' redactions. Rooms that have had over 5,000 members, or 50,000 if encrypted, still get only a difference, and none if the token cannot be placed.

**Test.** `tests/client/test_rooms_sent_whole_again.py`.
