# Checks that 0.5.0 changed

Two reviewers, models who wrote none of the changes, read the twenty tests and checks that lost the most lines since 1d82e6c, and four more. They ran nothing.
Most are as strict, stricter, or assert the opposite of a behaviour that was changed on purpose. These gave something up, and have not been restored.

| Where | What was given up |
|---|---|
| `sim/promises/rig.py`, `healing.py` | A cluster counts as healed though the load's own unproven rooms keep it from being healthy. Past the ten rooms that the status lists they are only counted, so another such room could hide among them |
| `tests/rooms/test_room_lapsing.py` | Its test of a crash at each pause went with lapsing, and was the only one found over `expiry.expire` |
