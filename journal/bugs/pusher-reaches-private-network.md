# A network that was opened for federation was open to any member

**Found by** an independent tester, a model: `access/k48_pusher_reaches_private_network`.

**How it showed.** A member read a private page through a link preview, and had a pusher post to it.

**Cause.** One list of allowed networks served federation, previews and pushers.

**Fix.** Pushers have `push.allow_networks`, and previews `media.allow_networks`. Both are empty by default.

**Cost.** An operator with a private push gateway must set the first.

**Twins.** Another server's link to its file could lead to a private page too, and now falls under the media list. A member can still have a host in `federation.allow_networks` dialled as a homeserver, over TLS and at Matrix's paths: that is what the setting is for.

**Test.** `tests/federation/test_private_networks.py`.
