"""Keywords that 0.4.0 stored past 8,000 characters match nothing. In the control: they fit."""

from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.protocol.test_bounded_patterns import has_keyword, with_keywords


@known_bug("silent-keywords")
def test_stored_keywords_past_the_limit():
    words = [f"{number:0{30 if CONTROL else 50}}" for number in range(200)]
    bug_unless(has_keyword(with_keywords(*words), words[-1]))
