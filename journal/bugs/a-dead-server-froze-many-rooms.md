# One dead server gets many rooms frozen

**Found by** a tester, a model, on a running server.

**How it showed.** Thirty rooms shared a dead server, and a third server sent messages of 20 kB in each, under a budget of 30 MB. After 27 MB, 10 to 14 rooms were frozen, and stayed so at rest. With no server dead, 60 MB were taken.

**Cause.** Not known. The tester also saw it with state events of ours among the messages. A cut pins the messages before each of those, which was bounded for each room and not for all together. That half is [fixed](a-lost-answer-undid-a-bridge.md).

**What was tried.** In process, ten rooms that owed an absent server were cut four times, and their floors stayed level. So it takes something that a running sender does. Dropped copies are not the cause, as only live rows are counted. No fix was built.

**Test.** `test_tries_at_a_dead_server_leave_no_more_behind_a_cut`, in process. The thirty rooms on a running server take minutes, so that run is not in CI.

**A later measurement** by that tester found the cause. The rooms held 230 bodies behind their cuts, about eight each, which took 4.35 MB in the engine and counted as 10.45 MB of floor. Each room stayed under the size from which such bodies are weighed or packed. Packing them always is the fix left to try.

**Fixed in 0.8.0.** Packing alone failed twice. Every try at the dead server had pinned the room's extremities and two generations for an hour, in `catch_up.missed_events`. That pin is gone, since copies and skeletons cover a cut between a push and its pull. A cut also packs what it keeps beyond 4 kB.
