# Status is healthy over damage that nothing has read

A disk with a flipped bit and a sound disk give the same answer to everything but a read of that block. So a status that does not read every block cannot tell them apart, and one that does is out of date when it ends: a node's 50 GB take 100 minutes at the scrub's pace.
The best that can be said is how old the knowledge is. Each node now reports that, and the status warns past a day.

Looking at this showed a real fault. The scrub began again at each start, so a node that restarted often might never read some folders. It now records when it read each, and takes the oldest first.

A second reader, a model that did not write this proof, checked it, and it holds. A drive's own reports do not help, since it too learns of damage only by reading.
