# A remote file that was sent with gzip was served still compressed

**Found by** one sighting, which the known issues listed with no test. A developer, a model, reproduced it.

**How it showed.** A file's host answered with `Content-Encoding: gzip`. Members got the compressed bytes under the file's own type.

**Cause.** Our requests had no `Accept-Encoding`, which by RFC 9110 accepts any encoding. The answer's header was then ignored.

**Fix.** Every request asks for `identity`. A store of objects ignores that, so a file or a part that comes with gzip or deflate is unpacked piece by piece, and the limit on size counts the result. One that is damaged or cut off, or has another compression, gets a 502 and is not cached.

**Option that lost.** aiohttp's own decompression. It takes a gzip stream that is cut off for a whole one, and does not see a part's header.

**Cost.** CPU for such files only. One that is cached already stays compressed until it is evicted or purged.

**Tests.** Those with `gzip` in their names in `tests/accounts/test_remote_media.py`. The cases for a `Location` and for the old path failed before the fix.
