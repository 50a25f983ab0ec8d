"""What a member's or a server's patterns can cost."""

import json
import random
import re
import time

import pytest

from cairn.protocol.acl import ServerAcl
from cairn.protocol.errors import MatrixError
from cairn.rooms.views.default_rules import default_rules
from cairn.rooms.views.filters import parse_filter
from cairn.rooms.views.push_rules import Occasion, Rules
from cairn.services.accounts.push_rules import NewRule, encode_rule, put_rule
from tests.rigs.local import LocalCluster

ADA = "@ada:cairn.test"


def with_keywords(*patterns):
    own = {"default": False, "enabled": True, "actions": ["keyword"]}
    content = [own | {"rule_id": str(n), "pattern": each} for n, each in enumerate(patterns)]
    return Rules(default_rules(ADA) | {"content": content})


def has_keyword(rules, body):
    event = {"room_id": "!r", "type": "m.room.message", "content": {"body": body}}
    return rules.actions(Occasion(event, 5, False)) == ["keyword"]


def processor_s(work):
    began = time.process_time()
    work()
    return time.process_time() - began


def test_globs_match_as_their_regular_expressions_do():
    rng = random.Random(1)
    for _ in range(3000):
        pattern = "".join(rng.choices("aB. é*?", k=rng.randrange(5)))
        text = "".join(rng.choices("Ab. É", k=rng.randrange(7)))
        expression = "(?is)" + re.escape(pattern).replace(r"\*", ".*").replace(r"\?", ".")
        by_word = expression.replace("(?is)", r"(?is)(?<!(?a:\w))") + r"(?!(?a:\w))"
        assert has_keyword(with_keywords(pattern), text) == bool(re.search(by_word, text))
        if re.fullmatch("[Ab.]+", text):
            allows = ServerAcl({"allow": [pattern]}).allows(text)
            assert allows == bool(re.fullmatch(expression, text)), (pattern, text)


@pytest.mark.parametrize("pattern", ["*" + "a?" * 900 + "b", "a " * 900 + "b"])
def test_stored_keywords_cost_little_on_the_longest_message(pattern):
    rules = with_keywords("plain", *[pattern] * 199)
    for body in ("a" * 60_000, "a " * 30_000):
        assert processor_s(lambda body=body: has_keyword(rules, body)) < 1
    assert has_keyword(rules, "A plain word")


def test_keywords_of_all_different_characters_cost_little():
    words = ["".join(map(chr, range(0x4E00 + n, 0x4E00 + n + 500))) for n in range(0, 4000, 500)]
    rules, body = with_keywords(*words), "x".join(["", *words * 5, ""])
    assert processor_s(lambda: has_keyword(rules, body)) < 0.3


def test_a_dotted_capital_is_one_letter():
    assert all(has_keyword(with_keywords(each), "\u0130zmir") for each in ("izmir", "?zmir"))


async def test_patterns_past_the_total_are_refused(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:

        async def put(number):
            rule = encode_rule("content", str(number), NewRule(["notify"], pattern="a?" * 900))
            await local.call(put_rule, ADA, "content", rule, None, None)

        for number in range(4):
            await put(number)
        with pytest.raises(MatrixError, match="8000 characters"):
            await put(4)


def test_a_filter_with_too_many_wildcards_is_refused():
    def types(*patterns):
        return parse_filter(json.dumps({"account_data": {"types": patterns}})).account_data

    assert types(*(f"org.example.{n}.*" for n in range(200))).allows_type("org.example.7.a")
    with pytest.raises(MatrixError, match="wildcards"):
        types(*["*a" * 110] * 4)


def test_acls_full_of_wildcards_cost_little():
    def check():
        for event in range(15):
            deny = [f"{event}-{n}" + "*a" * 120 for n in range(250)]
            assert ServerAcl({"allow": ["*"], "deny": deny}).allows("a" * 50 + ".test")

    assert processor_s(check) < 1


def test_every_keyword_of_a_set_from_before_the_limit_matches():
    words = [f"{number:0100}" for number in range(200)]
    rules = with_keywords(*words)
    assert all(has_keyword(rules, f"Look at {word}!") for word in words)
    assert not has_keyword(rules, "Nothing to see")
