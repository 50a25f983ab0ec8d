# One silent server held up all remote files, and whole spaces

**Found by** a tester of clients, a model.

**How it showed.** After 200 requests for a hanging server's pictures, a healthy server's file did not come in 30 s. A space with eight rooms on such a server could not be listed in a minute.

**Cause.** A fetch took one of a front's 64 places before its server's turn. A walk waited 10 s for each child, and remembered no failure.

**Fix.** A fetch takes its server's turn first. A walk asks a silent server once, and a page ends after 20 s if it has a room.

**An option that lost.** Cancelling a fetch when its caller leaves would keep a slow, large file from ever arriving.

**Cost.** One failure hides that server's other rooms for the rest of the walk. Four silent servers together can still take every place.

**Test.** `tests/federation/test_silent_servers_hold_up_little.py`.
