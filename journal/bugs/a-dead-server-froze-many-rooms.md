# One dead server gets many rooms frozen

**Found by** a tester, a model, on a running server. It is open, as `dead-server-freezes-many-rooms`.

**How it showed.** Thirty rooms shared a dead server, and a third server sent messages of 20 kB in each, under a budget of 30 MB. After 27 MB, 10 to 14 rooms were frozen, and stayed so at rest. With no server dead, 60 MB were taken.

**Cause.** Not known. The tester also saw it with state events of ours among the messages. A cut pins the messages before each of those, which was bounded for each room and not for all together. That half is [fixed](a-lost-answer-undid-a-bridge.md).

**What was tried.** In process, ten rooms that owed an absent server were cut four times, and their floors stayed level. So it takes something that a running sender does. Dropped copies are not the cause, as only live rows are counted. No fix was built.

**Test.** `tests/known_bugs/limits/test_dead_server_freezes_many_rooms.py`.

**A later measurement** by that tester found the cause. The rooms held 230 bodies behind their cuts, about eight each, which took 4.35 MB in the engine and counted as 10.45 MB of floor. Each room stayed under the size from which such bodies are weighed or packed. Packing them always is the fix left to try.
