# matrix-nio could not list devices or the directory

**Found by** an independent tester, a model: `reports/nio_cannot_list_devices`, `reports/directory_crashes_nio`.

**How it showed.** nio raised on a device with no name, and on any published room. The specification allows both answers, but we promise to work with nio.

**Cause.** It requires `display_name`, and refuses the fields that a room's summary has only for spaces.

**Fix.** A device with no name has an empty one: `null` would break the specification's schema. Directories, ours and those that we pass on, leave out
`room_version`, `encryption` and `allowed_room_ids`.

**Cost.** A client must ask `/room_summary` for those three.

**Test.** `tests/client/test_what_rooms_and_devices_are_called.py`, seen to fail without the fix.
