# Mending stripes with no catalogue and no lock

**Problem.** A blob's encoding changes during its life: narrow while nodes are down, wide after, and
different again when the cluster changes size. A deposed owner may still be mending when its
successor starts. If each finds a different stripe complete and removes the other, the blob is gone.

| Option | Verdict |
|---|---|
| Record each blob's layout in the log, and fence changes | Reasoned only. A commit for each repaired blob, and the log would grow with history |
| Name a stripe by its width, and keep the widest | Reasoned only. Wrong when the cluster shrinks: two menders with different node lists prefer different stripes |
| Number the stripes. Only add fragments, and remove a stripe only below one seen to be safe | Built. The greatest safe stripe is never removed, whatever each mender believes |

A node keeps the first fragment that it gets of a stripe, so safety is a count of distinct indexes.
If racing menders leave duplicates that block a stripe, the next one starts a new generation. Nothing
is ever replaced in place.

**Layout.** Fragments are consecutive slices, not interleaved rows. A block read is then one call to
one node, and a degraded read needs the same range from seven. The coding library wants its own
80-byte header on every piece, but the header follows from the sizes, so we make it up on reading and
can decode any range.

**Nothing is narrowed during an outage.** Encoding 7+5 again as 2+5 on the seven survivors would put
3.5 times as much on each of their disks, and the absent nodes are already the minority that the
promise allows.

**Cheap when all is well.** Listing every blob on every node every 10 s grows with history. Instead
each node has a random number that changes when it restarts or loses anything. While all twelve are
unchanged, only new names are checked.

**What we got wrong.** A node was welcome again once it answered a ping. A node with a full disk
answers pings. Reading the code with that in mind showed that every attempt to widen would leave a
half-written stripe above the safe one, which the ordering rule forbids removing: one full disk would
in time double the narrow blobs on the other eleven. Now such a node must pass a trial write, and a
stranded stripe is superseded by one that fits the usable nodes.
