# Small uploads cost history

`move/small_uploads_cut_history`, and part of K55, found by an independent tester of moves and the budget, a model.

**How it showed.** Files of 4,096 bytes, all within the uploads' share, had 52 of 930 messages compacted.

**Cause.** A file's part-filled blocks and its rows were measured as lasting data, and charged to no class.

**Fix.** Each chunk charges its class a block on every node, and the file's rows. The file stores that charge, and releases exactly it. Thumbnails and cached files take the same path. A member's quota is as it was.

**Cost.** A new field in `File`. Fewer small files fit the share: on twelve nodes each counts about 29 kB more. Earlier files keep their old charge.

**Test replaced.** `test_uploads_are_refused_at_their_share_and_cost_no_message` expected a charge of exactly the file's size. It now expects exactly the new charge.

**Test.** `test_small_uploads_take_no_room_from_history` in `tests/budget/test_no_unasked_cuts.py`.
