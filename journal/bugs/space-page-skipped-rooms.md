# A space's next page skipped a room

**Found by** an independent tester, a model: `space_page_skips_rooms`.

**How it showed.** A child of the first page was removed. The second page, asked of another node, lacked a live room.

**Cause.** The token was a count, and a front with no paused walk dropped that many rooms.

**Fix.** From level 7 the token also has hashes of the page's last room and the next. A new walk goes on after the last, or from its old place if it has moved down without the next. It refuses the token if the room has gone.

**Options that lost, and what stays.** A hash of all earlier rooms would refuse the token after any change. The first fix also refused it when a room had been added, which a tester found (`added_room_ends_space_paging`). A room that moves into the earlier pages is still missed: see `reordered-space-skips-room`.

**Test.** `tests/client/test_what_a_device_is_owed.py`, `test_a_space_that_is_walked_again_skips_no_room`.
