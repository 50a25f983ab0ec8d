"""What a web page says of itself: https://ogp.me"""

import re
from html.parser import HTMLParser
from itertools import islice

MAX_TAGS = 100
MAX_VALUE_LENGTH = 1000
PROPERTIES = frozenset(
    f"og:{name}" for name in ("title", "description", "type", "url", "site_name", "image")
)

# The parser can take quadratic time over broken markup, so it sees only a few short tags.
_TAG = re.compile(r"<meta\s[^<>]{0,2000}>|<title>[^<]{0,2000}</title>", re.IGNORECASE)


def properties_of(page: str) -> dict[str, str]:
    """A page with no Open Graph title or description gets its ordinary ones."""
    parser = _Parser()
    for tag in islice(_TAG.finditer(page), MAX_TAGS):
        parser.feed(tag[0])
        parser.close()
        parser.reset()
    return {name: text[:MAX_VALUE_LENGTH] for name, text in (parser.plain | parser.named).items()}


class _Parser(HTMLParser):
    def __init__(self) -> None:
        super().__init__()
        self.named: dict[str, str] = {}
        self.plain: dict[str, str] = {}

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        values = dict(attrs)
        name, content = values.get("property") or values.get("name"), values.get("content")
        if content and name in PROPERTIES:
            self.named.setdefault(name, content)
        elif content and name == "description":
            self.plain.setdefault("og:description", content)

    def handle_data(self, data: str) -> None:
        if self.lasttag == "title" and data.strip():
            self.plain.setdefault("og:title", data.strip())
