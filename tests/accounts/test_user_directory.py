import pytest

from cairn.services.accounts.user_directory import Fit, Term
from tests.accounts.members import fresh_name, register, share_room


def found(searcher, term):
    results = searcher.ok("POST", "/user_directory/search", {"search_term": term})["results"]
    return [result["user_id"] for result in results]


def test_a_whole_id_finds_that_user_first(cairn, start_cairn):
    name = fresh_name()
    searcher, remote = register(cairn), register(start_cairn(), name)
    local, alike = register(cairn, name), register(cairn, f"a.{name}")
    wordless = register(cairn, "=-=")
    for user in (remote, local, alike, wordless):
        share_room(searcher, user)
    for term in (remote.user_id, remote.user_id[1:], f" {remote.user_id.upper()} "):
        assert found(searcher, term) == [remote.user_id]
    assert found(searcher, local.user_id) == [local.user_id, alike.user_id]
    assert found(searcher, name)[2:] == [alike.user_id]
    assert found(searcher, wordless.user_id) == [wordless.user_id]


@pytest.mark.parametrize(
    ("name", "term"),
    [
        ("山田太郎", "太郎"),
        ("김철수", "철수"),
        ("田中Quincy", "quin"),
        ("สมชายใจดี", "ใจดี"),
        ("İbrahim Núñez", "ibrahim nunez"),
        ("مُحَمَّد", "محمد"),
        ("हिन्दी नाम", "हिन्"),
        ("\U0001f98a", "\U0001f98a"),
        ("a b c d e f g h i j k l m n o p q zeppelin", "zeppelin"),
        ("Wolfeschlegelsteinhausen", "wolfeschlegelsteinh"),
    ],
)
def test_a_name_is_found_in_any_script(cairn, name, term):
    searcher, user = register(cairn), register(cairn)
    user.ok("PUT", f"/profile/{user.user_id}/displayname", {"displayname": name})
    share_room(searcher, user)
    assert found(searcher, term) == [user.user_id]


def test_a_vowel_sign_does_not_end_a_word():
    [term] = Term.readings("राम")
    assert (term.fit("@a:b", "मीरा"), term.fit("@a:b", "राम")) == (None, Fit.NAME)
