"""Federation work that runs on fronts: receiving, sending, joining and filling gaps."""
