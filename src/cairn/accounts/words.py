"""Cutting names and search terms, in any script, into the words that the user directory matches."""

import unicodedata

import regex

MAX_NAME_LENGTH = 256
"""Of our members' names. Only this much of a remote user's is read."""

_UNSPACED = r"\p{Han}\p{Hiragana}\p{Katakana}\p{Hangul}\p{Thai}\p{Lao}\p{Khmer}\p{Myanmar}"
"""Scripts in which the parts of a name are written with no space between them."""
_WORD = regex.compile(r"[\p{L}\p{N}][\p{L}\p{N}\p{M}]*|\p{So}")
_INNER_START = regex.compile(rf"(?!\p{{M}})(?:(?=[{_UNSPACED}])|(?<=[{_UNSPACED}])(?=.))")
_OPTIONAL = regex.compile(
    r"\p{Default_Ignorable_Code_Point}|(?<=[\p{Latin}\p{Greek}\p{Arabic}\p{Hebrew}])\p{Mn}+"
)
"""What people leave out when they type a name: invisible characters, accents and vowel points."""


def words_in(text: str) -> list[str]:
    folded = unicodedata.normalize("NFKD", unicodedata.normalize("NFKD", text).casefold())
    plain = unicodedata.normalize("NFC", _OPTIONAL.sub("", folded))
    return _WORD.findall(plain[:MAX_NAME_LENGTH])


def searchable(words: list[str]) -> set[str]:
    """The words, and in a script with no spaces all that follows each letter."""
    return {*words, *(word[at.start() :] for word in words for at in _INNER_START.finditer(word))}
