# One user's odd key hid all of a server's devices

**Found by** a tester of 0.6.0, a model, as `clients/one_odd_key_hides_a_servers_devices`.

**How it showed.** Half of a surrogate pair in one master key put a healthy Synapse under `failures`.

**Cause.** The answer was decoded as one value.

**Fix.** If that fails, each user's part is decoded alone, for queries and for claims. `msgspec.Raw` lost, as it refuses to skip over such text.

**Cost.** A flawed answer is read three times. The flawed part's owner has no such keys in our reply.

**Test.** `test_one_users_odd_keys_hide_nobody_elses` in `tests/federation/test_outgoing_plumbing.py`. It fails without the fix.
