# The probe of expired anchors cut its room too early

`--expire` failed with "no anchor expired" in one of two runs, after its room's cut had passed from the governor to the probe. The probe cut at once after its last sends, where the governor had cut after the ballast, a minute or more later.
A cut keeps the events that are still owed to a server, with their parents, and the horizon never passes a kept event. The event that the probe watches is such a parent. So the cut is back where the governor made it.
This cause comes from reading the code: the failed run's logs were not kept.
