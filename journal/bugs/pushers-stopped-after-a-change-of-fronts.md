# Pushers stopped after a change of fronts

**How it showed.** One run of `test_every_promise_holds[leader-and-minority]` failed `push`. As two erased nodes came back, one of the two pushers fell silent for the remaining two minutes. Nothing was logged.

**Cause.** A front gives a shard's pushers up when the list of fronts changes. If it had just asked for their list, that still came, and was ignored, but the feed counted the key as followed.
When the duty came back, the feed had nothing to ask, so no pusher started. No release has this: 0.5.0 waited for the list before it gave anything up.

It was found by reading, and the run's logs could not confirm it. `tests/cluster/test_tasks.py` stages that order.

**Fix.** The notifier drops the key whenever it takes a shard up, so the list always comes again. It costs nothing.
