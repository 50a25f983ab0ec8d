# Where the time goes

## The question for twelve machines

On twelve 4-core machines at full scale, is the main job late because machines are busy, because a few are slow, or because they wait for each other?
One machine cannot say. It has no network between the nodes, no host that takes a core from one of them, and too few cores for twelve nodes and their load.
The smallest cluster that answers it is the user's: twelve nodes of 4 cores, and two of 8 for the load.
