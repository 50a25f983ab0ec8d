# An ACL that was set during our join arrived empty, and shut out every server

**Fixed.** Found by a tester of federation, a model.

**How it showed.** With `joined` visibility, an admin set an ACL between `make_join` and `send_join`. The joining Cairn got it with no content, took it to deny everyone, and refused all later events, the next ACL too.

**The cause.** The ACL lay on a fork without the joiner, so lists and `/event` served it redacted. Synapse does the same.

**The fix.** Cairn serves the room's current settings whole at every endpoint, as it did in states. The first version served replaced ones too, and a tester showed that leaking a revoked email invite. Member events stay hidden, since they hold names. When a fetched setting comes blank, Cairn takes it from `/state` at its descendant, which Synapse does not filter. A blank ACL that no redaction explains no longer shuts out its own sender, so setting the ACL again mends a room that 0.6.0 left deaf.

**An option that lost.** Ignoring a blank ACL would let any server that relays it lift it.

**The cost.** One whole state for each fetched page that has a blank setting, for at most 30 s.

**Test.** `tests/federation/test_setting_that_crosses_a_join.py`.
