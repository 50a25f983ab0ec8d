import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import quote

import pytest

from cairn.services.media.open_graph import MAX_VALUE_LENGTH, properties_of
from tests.accounts.members import register
from tests.accounts.test_media import picture

PREVIEW = "/_matrix/client/v1/media/preview_url?url="
PICTURE = picture((30, 20))
PAGES = {
    "/a/page": (
        "text/html",
        b'<title>Tea &amp; cake</title><meta property="og:image" content="i">',
    ),
    "/a/i": ("image/png", PICTURE),
    "/broken": ("text/html", b'<title>Broken</title><meta property="og:image" content="fake">'),
    "/fake": ("image/png", b"<script>"),
    "/long": ("text/html", b"<title>Long</title>" + b"<a " * 1_000_000),
}


@pytest.fixture
def site():
    """Gives its address, and the paths that it has been asked for."""
    asked = []

    class Pages(BaseHTTPRequestHandler):
        def do_GET(self):
            asked.append(self.path)
            kind, body = PAGES.get(self.path, ("text/plain", b""))
            self.send_response(200 if body else 404)
            self.send_header("Content-Type", kind)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Pages) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}", asked
        server.shutdown()


def test_a_preview_has_the_pages_title_and_a_copy_of_its_picture(older, site):
    ada, (address, asked) = register(older), site
    preview = ada.ok("GET", PREVIEW + quote(f"{address}/a/page"))
    assert preview["og:title"] == "Tea & cake"
    assert (preview["og:image:width"], preview["og:image:height"]) == (30, 20)
    assert ada.download(preview["og:image"].removeprefix("mxc://")).content == PICTURE
    assert ada.ok("GET", PREVIEW + quote(f"{address}/a/page#part")) == preview
    assert asked == ["/a/page", "/a/i"]


def test_bad_pages_and_addresses_give_what_they_can_or_a_clear_error(older, site):
    ada, (address, _) = register(older), site
    assert ada.ok("GET", f"{PREVIEW}{address}/broken") == {"og:title": "Broken"}
    assert ada.ok("GET", f"{PREVIEW}{address}/long") == {"og:title": "Long"}
    assert ada.request("GET", f"{PREVIEW}{address}/absent").status_code == 502
    for url in ("nonsense", address.replace("http", "ftp"), f"{address}/{'a' * 3000}"):
        assert ada.refusal("GET", PREVIEW + url) == (400, "M_INVALID_PARAM")


def test_nothing_is_fetched_unless_previews_are_on(cairn, site):
    address, asked = site
    assert register(cairn).refusal("GET", f"{PREVIEW}{address}/a/page") == (404, "M_UNRECOGNIZED")
    assert not asked


def test_open_graph_outranks_the_ordinary_tags_and_is_cut_short():
    page = f"""<TITLE>Plain</TITLE><meta name=description content="{"d" * 1500}">
        <meta property='og:title' content='Rich'><meta property="og:video" content="v">"""
    assert properties_of(page) == {"og:title": "Rich", "og:description": "d" * MAX_VALUE_LENGTH}


@pytest.mark.parametrize(
    ("kind", "meta", "encoding", "title"),
    [
        ("text/html; charset=windows-1251", "", "cp1251", "Привет"),
        ("text/html; charset=ISO-8859-1", "", "cp1252", "Café “Zoë”"),
        ("text/html", "<meta charset=Shift_JIS>", "shift_jis", "日本語"),
        ("text/html; charset=latin1", "", "utf-16", "Café"),
        ("text/html; charset=nonsense", "", "utf-8", "Café"),
        ("text/html", "", "utf-8", "日本語"),
    ],
)
def test_a_page_is_read_in_its_own_encoding(older, site, monkeypatch, kind, meta, encoding, title):
    page = f"{meta}<title>{title}</title>" + title * 100_000
    monkeypatch.setitem(PAGES, path := f"/{encoding}/{len(kind)}", (kind, page.encode(encoding)))
    assert register(older).ok("GET", PREVIEW + site[0] + path) == {"og:title": title}


@pytest.mark.parametrize(
    "page",
    [
        '<meta content="a > b" property="og:title">',
        "<META\nname = 'OG:Title' content='a &gt; b' content=c />",
        '<title lang="en" data-x=">">\n  a >\n b </title >',
        "<!-- <meta property=og:title content=old> --><title>a > b</title>",
        "<script>'<meta property=og:title content=code>'</script><title>a > b</title>",
        "<svg><title>Icon</title><style/></svg><title>a > b</title>",
        '<a href="<title>no</title>"><title>a > b</title>',
        f"<meta name=x content=&#{'1' * 5000}>" * 200 + "<title>a > b</title>",
        '<title>a > b</title><meta property=og:title content="cut off',
    ],
    ids=lambda page: page[:30],
)
def test_the_title_is_the_one_that_a_browser_reads(page):
    assert properties_of(page) == {"og:title": "a > b"}
