# A room's heroes were its first members in the alphabet

**Found by** an independent tester, a model: `reports/heroes_in_alphabetical_order`.

**How it showed.** A late joiner could rename an unnamed room, in `/sync` and in sliding sync.

**Cause.** They were read in the order of the roster's keys.

**Fix.** They are the joined or invited members with the lowest event numbers, and so are the former members who stand in for them.
The roster remembers them until a change could alter them.

**Cost.** Up to 2,000 rows are read when a hero changes. An unnamed room with more members gets the earliest of those 2,000, as the ranking runs inside an event's step.
An index by event number would be exact there too, and lost: it doubles the roster of rooms with millions of members, which have names.

**Test.** `tests/client/test_what_rooms_and_devices_are_called.py`, seen to fail without the fix.
