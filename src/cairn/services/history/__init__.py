"""Reading a room's past for a client, across gaps and the cut."""
