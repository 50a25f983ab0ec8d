# One user's flood pushed out other users' room keys

**Found by** a reader of the code, a model. A test then reproduced it.

**How it showed.** A device was away for five minutes. Another user of the sender's server filled `shares.to_device`, and the device's key was dropped.

**Cause.** The heaviest server lost its oldest messages, whoever had sent them.

**Fix.** Messages over a day old still go first. After those, the server's user who has sent most pays, from their longest queue.
What remains is [the proven limit](to-device-dropped.md#what-no-server-can-avoid): some message must go, and a server can name its senders as it likes.

**Options that lost.** Refusing the server while its oldest message is young lets one of its users stop all its traffic. Ranking only by device lets a flood that is spread over many devices win.

**Test.** `test_a_flood_pushes_out_no_key_that_its_server_sent_minutes_ago`.
