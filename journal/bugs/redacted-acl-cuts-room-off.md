# Redacting a server ACL cut the room off for good

**Found by** an independent tester of clients, a model: `clients/redacted_acl_cuts_room_off`.

**How it showed.** A moderator removed the ACL's line in a client. Every other server's events were then refused, and a peer refused the admin's new ACL too.

**Cause.** A redacted ACL has no `allow` list, which allows nobody. Cairn refused an ACL that would shut it out, but not a redaction that does the same.

**Fix.** `rooms/intake/local_policy.py` gives a 403 for a member's redaction of any server ACL event, as Synapse does. That includes old ones, which resolution can bring back.

**Cost.** A server's name cannot be erased from an ACL. **Twins.** Every local event passes there, whichever endpoint it came by. A remote moderator's redaction still applies, as it does on other servers.

**Test.** `test_our_members_cannot_redact_a_server_acl` in `tests/rooms/test_room_redaction_rights.py`.
