# A room whose messages pack well paid for another's flood

**Found by** an independent tester, a model: `packed_room_pays_for_flood`. It had been listed as a suspected stall.

**How it showed.** A bot's room took a twentieth of its share on disk, and lost 85 of its 450 messages to a flood of noise in another room.

**Cause.** The governor took every message to pack to three quarters of its length.

**Fix.** From level 7 each room's messages are measured from the indexes of the sealed parts, as floors are. The measure now leaves out dropped rows, or the next cut would fall on the same room before its bytes were erased. Before level 7 it guesses as 0.6.0 does, since a change of weights at going back would cut history.

**Wrong guess.** Leaving out only whole dropped extents was taken to be enough. A small room lies within one extent, so its cuts would not have counted.

**Cost.** The first weighing on a shard reads the index of every part of its messages, and keeps a figure for each room in each part. Each weighing scans the hot messages. It was not timed.

**What stays.** Stretches were [measured later](stretches-were-weighed-by-count.md). If a part cannot be read, that shard's rooms are guessed meanwhile.

**Tests.** `tests/budget/test_weighing_rooms.py`. `test_messages_that_pack_well_weigh_little` failed without the fix, and `test_a_cut_counts_at_once` with the wrong guess.
