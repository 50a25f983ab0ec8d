# One dead server gets many rooms frozen

**Found by** a tester, a model, on a running server. It is open, as `dead-server-freezes-many-rooms`.

**How it showed.** Thirty rooms shared a dead server, and a third server sent messages of 20 kB in each, under a budget of 30 MB. After 27 MB, 10 to 14 rooms were frozen, and stayed so at rest. With no server dead, 60 MB were taken.

**Cause.** One is known. A cut pins the messages before each state event of ours that an absent server lacks. That is bounded for each room and not for all together, and it counts as floor. In process, ten rooms' floors grew by 1.9 MB in three rounds of cuts, against 26 kB with no server away.
The tester's rooms also froze with no state events. In process, the floor did not grow in that case, so its cause is not known.

**No fix was built.** Without those pins, a returning Synapse lifts bans, which is worse than a freeze. A bound for all rooms needs a rule for which room loses its pins.

**Test.** `tests/known_bugs/limits/test_absent_server_pins_add_up.py`, for the known cause.
