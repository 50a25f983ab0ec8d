# A front that was short of memory gave a refresh a 429

Suspected by a developer, a model, and then shown. An OAuth client signs out at any 4xx.

**Cause.** Handlers' refusals were already turned into a 503. A connection that has no room for a large head refuses by itself, before any handler.

**Fix.** It asks the request which status it takes. An unfinished head of a POST gets the 503, as its path is not known yet.

**Test.** `test_a_refresh_that_finds_no_room_gets_no_4xx` in `tests/node/test_http_admission.py`.
