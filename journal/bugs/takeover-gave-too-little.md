# Taking a room over could leave the admin with no power

**Found by** a tester of moderation, a model.

**How it showed.** In version 12, `make_room_admin` gave level 100, though an upgrade takes 150 and the creator had set bans to 101.

**Cause.** A creator has no level to copy, and the stand-in counted only what users have.

**Fix.** It also counts what any action needs, by the function that upgrades use. The largest integer lost, as nobody could then be put above the admin. It costs nothing. Take such a room over again.

**Test.** `test_taking_over_from_a_creator_gives_every_power` in `tests/moderation/test_rooms_and_reports.py`.
