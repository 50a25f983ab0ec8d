# Six things that outside programs send, and Cairn mishandled

**Found by** testers, all models, who read public bug reports of other servers and tried them on 0.7.0.

| How it showed | Cause | Fix, and its cost |
|---|---|---|
| One odd line in `/etc/resolv.conf` stopped every look-up, with nothing logged | dnspython refuses the whole file, where the C library passes over a line | Each line is tried by itself, and a bad one is logged once. The file is now parsed only when it changes |
| A signed link to a remote file got a 502 | aiohttp respelt `%2F` as `/`, in links and in redirects | Every address that we are given is sent as written, but for what may not stand in a request. Each request pays for one regular expression |
| A repeated one-time key with a new signature got the whole upload refused, and a claimed one would have come back | Keys were compared with their signatures | They are compared without. Digests of claimed keys change at level 8, and both forms are read |
| A stale device moved the read marker back | Nothing compared places | The room compares them, and the account writes only if the marker is still the one compared. That is three calls instead of two |
| Element listed no public space, and offered link previews that were off | It looks for flags and a capability that Cairn did not name | They are named |
| One malformed child, or a `null` list, hid all of a remote space. A refused userinfo ended the sign-in of a linked member | The answer was read as a whole. The userinfo was asked though only a new account needs it | Children are read one by one. A linked member's userinfo is not asked |

**Left as they are.**

- Of several `Authorization` headers Cairn reads the first. A server that signs with a key that it does not publish gets a 401 which says so, and loses nothing. Trying each would let one request start several fetches of keys.
- A tag whose `order` is text is stored, as on Synapse. Only the member's own clients read it, and refusing it would break those that write it.

**Tests.** `tests/federation/test_outgoing_plumbing.py`, `test_links_are_sent_as_written.py`, and a case each in `test_encryption_keys.py`, `test_sync.py` and `test_single_sign_on.py`.
