# An old name server was asked until a restart

**Found by** a tester of 0.6.0, a model, as `outside/new_name_server_is_never_used`.

**How it showed.** After `/etc/resolv.conf` changed, no other server could be reached.

**Cause.** dnspython's default resolver reads the file once.

**Fix.** Each query reads it. Watching its date lost, as one more cache: addresses are already kept for a minute.

**Cost.** One small read for each DNS query.

**Test.** `test_a_new_name_server_is_asked_at_once` in `tests/federation/test_outgoing_plumbing.py`. It fails without the fix.
