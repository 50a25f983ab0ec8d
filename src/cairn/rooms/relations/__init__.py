"""Events that refer to other events: replies in threads, edits, reactions and references."""
