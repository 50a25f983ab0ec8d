# Other servers' joins kept a late joiner from hearing of a new device

**Fixed.** The journal admitted it, and a tester, a model, reproduced it with 210 joins.

**The cause.** A new server is introduced to our members among a room's newest 200 changes, and remote users used those up.

**The fix.** Only our own members count. The cost is a longer read in a large encrypted room with few of ours. The bound itself stays, or each backdated join would cost an update for every member. A server that 0.6.0 missed hears at the member's next change.

**Test.** `behind a crowd` in `tests/federation/test_devices_for_late_joiners.py`.
