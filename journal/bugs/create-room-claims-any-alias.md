# A new room could advertise another room's alias

**Found by** an independent tester, a model: `clients/create_room_claims_any_alias`.

**How it showed.** The directory listed two rooms under one canonical alias.

**Cause.** Only `PUT /state` checked that event.

**Fix.** `/createRoom` lets it name only the alias that is made with the room, in `alias` and `alt_aliases`.

**Cost.** A program that names an alias first and makes it afterwards must swap those steps.

**Twins.** An upgrade still copies the event, as it moves the aliases.

**Test.** `tests/actions/test_repeats_and_refusals.py`.
