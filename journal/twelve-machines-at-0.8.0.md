# Twelve machines at 0.8.0

## The question

Which rate do twelve 4-core machines hold with fewer shard workers, fronts with roles, cheaper cuts and the exchange, and what does each save?
One machine cannot say: most of what these change is packets between machines, and what happens when a host takes a core from one of them.
The smallest cluster that answers it is the user's, with two machines of 8 cores for the load. All builds run on the same machines, beside 0.7.0.
