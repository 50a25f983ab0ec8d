"""What shards keep for bridges: registrations, puppets, and the queue of each."""
