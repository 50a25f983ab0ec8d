# A hidden state held its shard for seconds

**Found by** a developer, a model, who measured the rule for hidden states before using it for [auth chains](auth-chains-showed-hidden-members.md).

**How it showed.** In a room with `joined` history and 1,500 members, one page of 512 replaced member events took 7.3 s of CPU, with no pause between events. Asked for all 1,500 at once, the shard of an in-process cluster closed. Any server in the room can ask for such pages with `/state`.

**Cause.** To learn whether a server saw an event, up to 2,000 members of its state were searched for that server's users. Each member event has a state of its own, so the bound held for one event and not for a request.

**Fix.** A request may search 2,000 members in all. After that it uses the one list of the server's users that large rooms already used. The page takes 19 ms, and pauses after each event. Backfill gains the same bound.

**Cost.** That list comes from the current state. So past the bound, a user whom a resolution has removed from the state altogether no longer counts, and their server gets the event redacted.

**Test.** `test_a_page_of_hidden_members_does_not_search_the_state_of_each` in `tests/federation/test_hidden_members_in_auth_chains.py`. It counts the rows that are read.
