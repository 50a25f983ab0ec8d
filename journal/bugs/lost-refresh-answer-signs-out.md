# A refresh whose answer was lost signed the device out

**Found by** two independent testers of clients, models: `clients/lost_refresh_answer_signs_out` and `review/second_refresh_signs_out`.

**How it showed.** The client's next request, or one that was open, got `soft_logout: false`, which tells it to destroy its encryption keys.

**Cause.** A replaced token was unknown like any other, and a repeated refresh forgot the token from before the first try.

**Fix.** A device remembers that token, and the last that was replaced. Either gets a soft logout, so the client refreshes again.

**Cost.** An unknown token that names a local user costs one more read on their shard.

**Test.** `test_a_token_whose_refresh_was_not_heard_of_gets_a_soft_logout` in `tests/conformance/test_refresh_tokens.py`, seen to fail without the fix.
