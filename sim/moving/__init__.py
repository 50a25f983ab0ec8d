"""Traffic through a move, and the checks of what must hold afterwards."""
