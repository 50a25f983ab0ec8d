"""What frees nothing is refused on a full disk, which leaves the last space to redactions."""

from tests.moderation.moderating import new_admin, newcomer, refusal, server_to_fill
from tests.rigs.basics import q


def test_reports_and_an_admins_join_are_refused_while_redactions_pass(world, tmp_path):
    server, fill_disk = server_to_fill(world, tmp_path)
    admin, member = new_admin(server), newcomer(server)
    room = member.room()
    path, event = f"/rooms/{q(room)}", q(member.say(room))
    fill_disk()
    assert refusal(member.ask("POST", f"{path}/report/{event}", {})) == (429, "M_LIMIT_EXCEEDED")
    assert refusal(admin.ask("POST", f"{path}/join", {})) == (429, "M_LIMIT_EXCEEDED")
    member.ok("PUT", f"{path}/redact/{event}/a", {})
