"""State resolution that is kept up to date as forks move, rather than done again."""
