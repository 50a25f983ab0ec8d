# What 0.3.1 overwrote cannot be repaired

In a [half-done write](../half-done-writes.md), 0.3.1 stored a message without its transaction ID, or gave a state event's number to the next event.
A retry of that message and a second message with the same text are then the same request against the same disk. Dropping it would lose an acknowledged message in the second case, so Cairn stores it, and every later retry finds it.
The overwritten state event's content is on no disk of ours. Another server has it only if it was sent, and `cairn verify --against` then shows the difference.

A second reader, a model that did not write this proof, checked it, and it holds with two additions. The overwritten record lasts in a segment until the shard's next snapshot, so it is gone only from then on.
And the proof left out why a wrong value stays once it is found: a signed checkpoint or a later event may rest on it, and neither can be signed again under the same number or ID.
