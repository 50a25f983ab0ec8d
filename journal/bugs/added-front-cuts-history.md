# Does adding a front cut history? Not without growth

**Seen by** a tester, a model: at 99.9% of its room, a cluster gained a front and then lost 32 of 591 messages.

`test_added_fronts_cut_nothing` adds five fronts at 98%, 99.9% and exactly 100%, with the real governor and commands over shards of a fixed size. Nothing is cut, with no change to the code.

The likely cause of that run, which was not traced: at 99.9% a few more rows pass the line, and each cut then frees 3%.
