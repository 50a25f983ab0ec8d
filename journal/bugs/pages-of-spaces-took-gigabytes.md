# Pages of spaces took gigabytes

**Found by** a tester of clients, a model: `space_pages_take_gigabytes`.

**How it showed.** A member made 20 spaces with large links, and asked for their hierarchy 100 times. The front took 1.8 GB, or 2.4 GB for eight requests if the links held nested JSON.

**Cause.** Each space's links were bounded, but not a page's, nor the number of pages being filled. All were held parsed. An answer to another server gathered 50 children in the same way, and a preview read links that it never showed.

**Fix.** Links stay text, and are parsed one at a time. A page, and the children in an answer to a server, end at 2 MiB of links. A party fills four at a time.
A page that is still small gives up its turn while it waits for another server, so a silent one holds up no other space.

**Cost.** Large spaces take more pages. An answer to a server reads its children one after another, and a walk keeps only the first 20 servers that a link names.

**Test.** `tests/client/test_what_a_crowd_of_reads_holds.py`.
