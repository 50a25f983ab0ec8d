# Toward 5,000 events a second on twelve machines

**Questions that one machine cannot answer.** On loopback a packet is nearly free, and all cores are equally quick. On twelve machines about a third of the busy cores are outside Cairn's processes.

1. Which links make the packets, and what do they cost?
2. Does one fuller front on each machine beat two?
3. What rate holds after each set of changes, and through the loss of five machines?
