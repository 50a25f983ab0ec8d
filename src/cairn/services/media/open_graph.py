"""What a web page says of itself: https://ogp.me

The HTML parsers that Python can use all take quadratic time over broken markup, so the page is only
split into tags. Every pattern here ends at the end of the page if it is not closed, and never
gives back what it has matched, so the page is read once.
"""

import html
import re
from collections.abc import Iterator

MAX_VALUE_LENGTH = 1000
PROPERTIES = frozenset(
    f"og:{name}" for name in ("title", "description", "type", "url", "site_name", "image")
)
_PLAIN = {"<title>": "og:title", "description": "og:description"}

_NAME = r"[^\s/>][^\s/>=]*+"
_VALUE = r"""(?:"[^"]*+"?|'[^']*+'?|[^\s>]*+)"""
_ATTRIBUTE = re.compile(rf"({_NAME})(?:\s*+=\s*+({_VALUE}))?+", re.ASCII)
_MARKUP = re.compile(
    r"<!--(?:-?>|.*?(?:--!?>|\Z))|<[!?][^>]*+"
    rf"|<(/?[a-zA-Z][^\s/>]*+)((?:[\s/]++|{_NAME}(?:\s*+=\s*+{_VALUE})?+)*+)(>?)",
    re.ASCII | re.DOTALL,
)
_END_OF_TEXT = {
    name: re.compile(rf"</{name}[\s/>]|\Z", re.ASCII | re.IGNORECASE)
    for name in ("title", "script", "style", "textarea", "xmp", "iframe", "noembed", "noframes")
}
"""For the elements whose content is not markup."""
_LONG_NUMBER = re.compile(r"&#\d{100,}+")
"""Python refuses to convert a number of thousands of digits."""


def properties_of(page: str) -> dict[str, str]:
    """A page with no Open Graph title or description gets its ordinary ones."""
    named: dict[str, str] = {}
    plain: dict[str, str] = {}
    for name, escaped in _statements(page):
        if text := html.unescape(_LONG_NUMBER.sub("&#0", escaped)).strip()[:MAX_VALUE_LENGTH]:
            if name in PROPERTIES:
                named.setdefault(name, text)
            elif name in _PLAIN:
                plain.setdefault(_PLAIN[name], text)
    return plain | named


def _statements(page: str) -> Iterator[tuple[str, str]]:
    """The name and content of each `meta` tag, and each title but those of pictures."""
    at = nesting = 0
    while markup := _MARKUP.search(page, at):
        at, tag = markup.end(), markup[1].lower() if markup[3] else ""
        if markup[2] and markup[2].endswith("/") and (nesting or tag == "svg"):
            continue  # In a picture, such a tag has no content.
        if tag in _END_OF_TEXT and (end := _END_OF_TEXT[tag].search(page, at)):
            if tag == "title" and not nesting:
                yield "<title>", re.sub(r"(?a)\s+", " ", page[at : end.start()])
            at = end.start()
        elif tag in ("svg", "template"):
            nesting += 1
        elif tag in ("/svg", "/template"):
            nesting = max(nesting - 1, 0)
        elif tag == "meta" and not nesting:
            pairs = reversed(_ATTRIBUTE.findall(markup[2]))  # The first of a name counts.
            values = {name.lower(): _unquoted(value) for name, value in pairs}
            for label in ("property", "name"):
                yield values.get(label, "").strip().lower(), values.get("content", "")


def _unquoted(value: str) -> str:
    return value[1:-1] if value.startswith(("'", '"')) else value
