# A cut while a peer was down threw out a member and lifted a ban

**Fixed.** Found by a tester of federation, a model.

**How it showed.** A peer was down while a third server spoke, and the third then left. After a cut, the peer returned and its member spoke. Both servers lost a join and a ban, in a room with no fork. The peer could be a Cairn or an unmodified Synapse.

**The cause.** The cut kept only two generations of others' messages behind each owed event of ours. The peer had to cross a gap that could never close, so its old extremity stayed one. It resolved that old state with the new, and cited both.

**The fix.** A cut keeps [the whole path](../paths-through-a-cut.md), and a silent room learns who is away. It starts at level 7, since 0.6.0 would drop our own copies to make room for others'.

**Not repaired.** A reset that some server has signed stays. Messages that 0.6.0 cut are gone.

**Tests.** `tests/federation/test_paths_through_a_cut.py`, and the twin runs in `test_twins_cut_and_uncut.py`. Without the fix, all four cut rooms ended wrong with a Cairn away, and none of the uncut ones.
