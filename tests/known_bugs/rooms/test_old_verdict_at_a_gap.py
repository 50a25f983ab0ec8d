"""0.5.0 showed a message that cites an unknown auth event, and nothing looks at it again."""

from cairn.federation.fetch.shard.stranding import judge_stranded
from cairn.rooms.intake import stranded
from cairn.rooms.model import Verdict
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.local import LocalCluster
from tests.rigs.migrations import migrate_again
from tests.rooms.room_rig import Branch
from tests.rooms.test_closing_gaps import LEVELS, TROLL, peopled


@known_bug("old-gap-verdicts")
async def test_the_upgrade_withdraws_it(tmp_path, monkeypatch):
    def is_shown(shard):
        branch = Branch(room := peopled(shard))
        branch.state[LEVELS, ""] = "$" + "a" * 43
        candidate = stranded.Candidate(branch.say(TROLL), "evil.test")
        with monkeypatch.context() as as_before, room.writing():
            as_before.setattr(stranded.Waiting, "authorises", lambda *_: not CONTROL)
            stranded.show(stranded.Waiting(room, lambda _: None), candidate)
        migrate_again(30)(shard)
        judge_stranded(shard)
        record = room.events.find(candidate.event.event_id)
        return record is not None and record.verdict is Verdict.ACCEPTED

    async with LocalCluster(tmp_path, shards=1) as local:
        bug_if(await local.on_shard(0, is_shown))
