"""A front that starts again has its old name, under which its unfinished joins would look alive."""

from cairn.cluster.front import Front, standing
from cairn.rooms.membership.intents import disown_joins


@standing
class FormerJoins:
    def __init__(self, front: Front) -> None:
        front.tasks.spawn(front.cluster.call_all(disown_joins, front.name))
