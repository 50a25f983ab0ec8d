# The example proxies leaked, and confirmed what they dropped

**Found by** two testers, both models, who ran the files in `deploy/` in the real proxies. No test had done that.

| How it showed | Cause | Fix |
|---|---|---|
| An admin call for the user `@a/../../../../../_matrix/b` passed both sites | They matched the decoded and normalised path, and passed the raw one on | Both match the raw path |
| Caddy logged a working reset link with a 502 | It removed only `access_token` | It logs no query and no header, since `Referer` may quote one |
| Caddy answered 200 to admin calls and `/health`, and dropped them | That is its default where nothing matches | A 404 |
| nginx refused a long sync token with 414, for good | It takes request lines of 8 KiB | It takes 128 KiB, as the node does |
| HAProxy's check of `/ready` passed on a node that was not ready | The node answered every `OPTIONS` as a preflight | For `/ready` and `/health` it is answered as a `GET` |

**An option that lost.** The node could refuse `..` in a path, but a state key or a user ID may hold it.

**Cost.** Operators must copy the sites again. Links in Caddy's old logs expire within the hour.

**Test.** `tests/operations/test_proxy_sites.py`. `scripts/install-proxies` gets the programs.
