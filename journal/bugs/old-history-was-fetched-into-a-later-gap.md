# A room's old history was placed after its newest messages

**Found by** an independent tester of federation, a model: `old_history_buries_new_messages`, `cut_drops_newest_and_keeps_oldest`, `first_walk_skips_old_messages` and `history_before_join_lands_after_cut`.

**How it showed.** A message that crossed our join opened a second gap. Paging back put all older history there. It was judged by the wrong state, so a kicked member's messages were left out. A cut by count then kept it and dropped the newest messages.

**Cause.** Whichever gap fetched an event gave it its place, as the link to the gap before our join had not been fetched.

**Fix.** Before a page is stored, `find_overlap` says whether it goes on below an earlier gap that does not lead to it yet. That gap is then filled first, by up to ten pages. Events from before our join that it still has not come down to stay behind the later gap's mark, until a later read. If a cut has passed that gap, it is walked without storing anything, and only proven ancestors of our join stay out. A cut by count does not count fetched history that may yet move.

Always fetching a page of the oldest gap first lost: it costs a request for every gap, and is not enough when the parent is 200 events back. The first fix kept out all that was shallower than a compacted join. A tester, a model, showed that this lost a returning server's whole branch (`cut_keeps_late_branch_out`). Placing by depth lost, since a sender chooses it. Only events from before our join are ever held back, so that an endless false gap cannot keep out newer ones.

**Cost.** It needs level 7. Such a page can take eleven requests. Events that are already misplaced move when the older gap is filled, unless a cut has passed it.

**Test.** The first four in `tests/federation/test_history_behind_two_gaps.py`, which failed without the fix.

## When nothing links our join to that history

If nobody would fill the earlier gap, or a compacted one was over ten pages above, the page still landed after newer messages. From level 8, an event that is shallower and older than our join is shown ahead of it (`rooms/gaps/old_history.py`).

The first trial only changed the place, and judged that one page by the later gap. But the next page then found its child ahead of our join, where no ban applies and other servers vouch for keys. It could also pull the newest messages into the oldest slot, where the next cut takes them.
So each such event keeps the place that it has earned, and all that trusts a place reads that one. Nothing moves that has a deeper ancestor to take along.

**Cost.** A row for each such event, until the anchor horizon. It is judged by the later gap's state until a link to our join comes. An event whose depth is false can be shown before its parent.

**Tests.** `tests/rooms/test_old_history_goes_ahead.py`, and `test_such_history_is_shown_before_our_join`, which was the expected failure.
