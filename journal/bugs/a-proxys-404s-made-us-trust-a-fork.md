# A proxy's 404s made us trust a fork of Synapse

**Found by** a tester, a model, before 0.8.0 was released.

**How it showed.** A real Synapse under another name stood behind a proxy that answers everything with a 404 while its server is down. After 13 s of that, it lost 339 of a backlog of 400. 0.7.0 delivered all.

**Cause.** Every question had been refused, so the server was [mute](../deliver-first.md) for a minute, and other software that is mute is trusted. The backlog then went at once.

**Fix.** Refusals count for that only while a `/version` that had worked still does. Otherwise the server is asked again after 5 s, and what goes meanwhile stays in doubt. The same run now loses none.

**The other way round.** Other software whose questions hung, or got a 429, had 47 of 300 events after 75 s. If it has never answered this sender, and its `/version` works, it now counts as mute after 5 s: 300 events took 14 s.
The first inquiry is not cancelled, so a fork that is only slow ends that with its answer. Such a server is not trusted, and a cut keeps copies of its doubts, within `shares.outbound`.
A renamed Synapse whose proxy did either to every question stored all of a burst of 300, the last after 80 to 97 s.

**What lost.** Full pace for these servers, and for one that may be a Synapse. Nothing tells them from a Synapse that is overloaded, which loses most of such a burst.

**Tests.** `tests/federation/test_delivering_first.py`.
