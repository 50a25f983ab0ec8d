"""Running a migration over rows that a test has written in an old form."""

from cairn.cluster.shard.migrating import (
    MIGRATIONS,
    Progress,
    finish_migration,
    unfinished_migrations,
)


def finish_migrations(shard):
    """Or one could run at any pause of a test, and mend what that has just spoiled."""
    for number in unfinished_migrations(shard):
        finish_migration(shard, number)


def migrate_again(number):
    """Gives an operation. The shard has usually run the step already, when it was empty."""

    def run(shard):
        finish_migration(shard, number)
        progress = Progress(shard, number)
        progress.save(b"")
        MIGRATIONS[number](shard, progress)

    return run
