"""Matching globs without regard to case: https://spec.matrix.org/latest/appendices/#glob-style-matching

Patterns come from members and other servers, so nothing is compiled and nothing backtracks. The
places in the text that a match has reached are the bits of one integer, and each character of the
pattern moves them all at once.
"""

import re
import string
from collections import defaultdict

_WORD_BYTES = f"{string.ascii_letters}{string.digits}_".encode()
_NOT_IN_WORDS = bytes(b"10"[byte in _WORD_BYTES] for byte in range(256))
_WILDCARDS = re.compile(r"[*?]+")


class Text:
    """Keeps what one pattern finds out about it for the next."""

    __slots__ = ("_indexes", "_places", "folded")

    def __init__(self, text: str) -> None:
        self.folded = _fold(text)
        self._indexes: defaultdict[str, list[int]] = defaultdict(list)
        self._places: dict[str, int] = {}

    def places_of(self, character: str) -> int:
        if (places := self._places.get(character)) is None:
            if not self._indexes:  # One pass serves every character.
                for index, each in enumerate(self.folded):
                    self._indexes[each].append(index)
            bits = bytearray(len(self.folded) // 8 + 1)
            for index in self._indexes[character]:
                bits[index >> 3] |= 1 << (index & 7)
            places = self._places[character] = int.from_bytes(bits, "little")
        return places

    def places_outside_words(self) -> int:
        if (places := self._places.get("")) is None:
            digits = self.folded.encode("ascii", "replace").translate(_NOT_IN_WORDS)
            places = self._places[""] = int(b"0" + digits[::-1], 2)
        return places


class Glob:
    """`by_word` matches any part of the text that starts and ends at a word's boundary."""

    __slots__ = ("_by_word", "_longest_literal", "_pattern", "is_search")

    def __init__(self, pattern: str, by_word: bool = False) -> None:
        self._pattern, self._by_word = _fold(pattern), by_word
        self._longest_literal = max(_WILDCARDS.split(self._pattern), key=len)
        self.is_search = by_word or self._longest_literal != self._pattern
        """If so, it costs its length times a small part of the text's."""

    def may_match(self, text: Text) -> bool:
        """A quick test, which costs one character of a search."""
        return self._longest_literal in text.folded

    def matches(self, text: Text) -> bool:
        if not self.is_search:
            return text.folded == self._pattern
        if not self.may_match(text):
            return False
        end = 1 << len(text.folded)
        outside = text.places_outside_words() if self._by_word else 0
        reached = outside << 1 | 1
        for character in self._pattern:
            if character == "*":
                reached = 2 * end - (reached & -reached)
            else:
                reached = (
                    reached & (end - 1 if character == "?" else text.places_of(character))
                ) << 1
            if not reached:
                return False
        return bool(reached & (outside | end))


def _fold(text: str) -> str:
    """Unlike `casefold` this keeps each character one character, for `?`."""
    lower = text.replace("\N{LATIN CAPITAL LETTER I WITH DOT ABOVE}", "i").lower()
    return lower.replace("\N{GREEK SMALL LETTER FINAL SIGMA}", "\N{GREEK SMALL LETTER SIGMA}")
