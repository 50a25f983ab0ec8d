# The log kept the query of a pusher's URL

**Found by** a tester of 0.6.0, a model, as `outside/log_keeps_push_urls_query`.

**How it showed.** A timeout logged the whole URL, with its secret.

**Cause.** Our own text left the query out, but aiohttp's quotes it, as may an answer that is not HTTP.

**Fix.** The error's text ends at its first question mark, for every outgoing request. Removing only the URL would have missed an echoed request line.

**Cost.** Such a line loses the rest of its text.

**Test.** `test_an_error_does_not_quote_the_query` in `tests/federation/test_outgoing_plumbing.py`. It fails without the fix.
