# A trial withdrew a key that another of its probes was waiting for

**Found by** a developer, a model, in a run of seed 35, which broke `state` for one room of a dead server.

**How it showed.** A ban under a lost key was still not applied 240 s after its owner had published that key.

**Cause.** The checker's. Probes overlap, and each replaced the scripted owner's whole list of old keys. The record shows the next probe doing so 2 s later, as a storm of kills began.
The key was then nowhere to be had, so the server was right to leave the ban unverified.

**Fix.** A probe adds its key, and takes only that one away once it has looked. What is asserted, and for how long, is unchanged.

**Test.** `tests/faults/test_promises_through_faults.py` runs the probe. The race has no test of its own.
