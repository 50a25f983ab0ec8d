# A late link left an ancestor after its descendant, past a cut or a fast clock

**Fixed.** Two finds by a tester of federation, a model.

**How it showed.** The late parents of two compacted, stranded messages stayed in reverse order. And in room versions 1 and 2, an ancestor dated 30 s ahead stayed after its descendants.

**The cause.** The search for ancestors to move stopped at the cut. Where senders choose IDs, it also moved nothing that was dated after the gap's child came.

**The fix** (`rooms/gaps/misplaced.py`). In the first slot after the cut, where such parents go, the search follows the kept links of compacted events. A chain of cited hashes from the gap's child outweighs a date. Without hashes the date still decides, since a member could otherwise hide a room's history behind the cut. Orders that 0.6.0 stored stay.

**Test.** `tests/rooms/test_late_links_mend_the_order.py`.
