"""What a shard has to tell other servers, and what it still owes them."""
