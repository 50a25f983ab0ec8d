"""A provider never says when a member signed in. In the control its metadata says that it does."""

from cairn.services.signon.provider import is_recent
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug


@known_bug("undated-sign-in-approves")
def test_it_does_not_pass_for_a_new_one():
    bug_if(is_recent(None, since_s=1000, is_promised=CONTROL))
