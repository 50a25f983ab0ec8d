"""What an imported account came with, for features that Cairn lacks."""

from cairn.cluster.shard.tables import Keep, Records, Retention

HELD_DATA = Records(
    596, "imported data held unused", bytes, Retention(Keep.FLOOR, "What the account came with.")
)
"""By user, the source's table and a count: a row as JSON."""
