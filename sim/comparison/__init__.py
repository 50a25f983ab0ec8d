"""Single requests, a late queue and stored bytes, measured alike on Cairn and on Synapse."""
