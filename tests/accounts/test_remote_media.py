"""Fetching files from a server that is old, odd or broken."""

import gzip
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import quote

import pytest

from cairn.runtime.clock import now_ms
from cairn.services.media.encodings import decoded
from cairn.services.media.reads import PIECE_BYTES
from sim.servers.ports import free_port
from tests.accounts.members import operator, register

DATA = random.Random(5).randbytes(3 << 20)
SIGNED = "/_matrix/federation/v1/media/download/file"
MULTIPART = "multipart/mixed; boundary=edge"


def multipart(headers=b"Content-Type: text/plain\r\n", data=DATA, end=b"\r\n--edge--\r\n"):
    metadata = b"--edge\r\nContent-Type: application/json\r\n\r\n{}\r\n"
    return MULTIPART, metadata + b"--edge\r\n" + headers + b"\r\n" + data + end


@pytest.fixture
def peer(authority):
    """Serves `peer.files`, a content type and body by path, and lists what was `asked`.

    Its port is never an earlier peer's, whose files the shared Cairn has cached.
    """

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            path = self.path.partition("?")[0]
            server.asked.append(path)
            status, errcode = server.refusal
            unknown = "application/json", b'{"errcode":"%b"}' % errcode
            content_type, body = found = server.files.get(path, unknown)
            self.send_response(status if found is unknown else 200)
            self.send_header("Content-Type", content_type)
            if path in server.gzipped:
                self.send_header("Content-Encoding", "gzip")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", free_port()), Handler) as server:
        context = authority.issue().server_context()
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.files, server.asked, server.refusal = {}, [], (404, b"M_UNRECOGNIZED")
        server.gzipped = set()
        server.name = f"127.0.0.1:{server.server_port}"
        server.medium = f"{server.name}/file"
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        yield server
        server.shutdown()


def test_a_file_is_cached_until_it_is_evicted(cairn, peer):
    user = register(cairn)
    peer.files[SIGNED] = multipart()
    with ThreadPoolExecutor(8) as pool:
        assert all(r.content == DATA for r in pool.map(user.download, [peer.medium] * 8))
    assert len(peer.asked) <= 2, "Each of the two fronts may fetch it once"
    peer.files[SIGNED] = multipart(data=b"fetched again")
    assert user.download(peer.medium).content == DATA
    purge = f"/_synapse/admin/v1/purge_media_cache?before_ts={now_ms() + 1}"
    assert operator(cairn).ok("POST", purge)["deleted"] >= 1
    assert user.download(peer.medium).content == b"fetched again"


def test_a_location_is_followed(cairn, peer):
    peer.files[SIGNED] = multipart(f"Location: https://{peer.name}/cdn\r\n".encode(), b"")
    peer.files["/cdn"] = "image/png", DATA
    response = register(cairn).download(peer.medium)
    assert response.content == DATA and response.headers["Content-Type"] == "image/png"


def test_an_old_server_is_asked_at_the_old_path(cairn, peer):
    peer.files[f"/_matrix/media/v3/download/{peer.medium}"] = "text/plain", DATA
    assert register(cairn).download(peer.medium).content == DATA


def serve_gzipped(peer, way, data, spoil=bytes):
    path, sent = f"/_matrix/media/v3/download/{peer.medium}", spoil(gzip.compress(data, 1))
    if way == "part":
        peer.files[SIGNED] = multipart(b"Content-Encoding: gzip\r\n", sent)
        return
    if way == "location":
        peer.files[SIGNED] = multipart(f"Location: https://{peer.name}/cdn\r\n".encode(), b"")
        path = "/cdn"
    peer.files[path] = "text/plain", sent
    peer.gzipped.add(path)


@pytest.mark.parametrize("way", ["location", "old path", "part"])
def test_a_file_that_is_sent_with_gzip_is_unpacked(cairn, peer, way):
    serve_gzipped(peer, way, DATA)
    assert register(cairn).download(peer.medium).content == DATA


@pytest.mark.parametrize("way", ["location", "old path", "part"])
@pytest.mark.parametrize("fault", ["too large", "damaged", "cut off"])
def test_gzip_is_no_way_round_a_files_checks(cairn, peer, way, fault):
    if fault == "too large":
        serve_gzipped(peer, way, bytes(51 << 20))
    elif fault == "damaged":
        serve_gzipped(peer, way, DATA, lambda sent: sent[:9000] + bytes(9) + sent[9009:])
    else:
        serve_gzipped(peer, way, DATA, lambda sent: sent[: len(sent) // 2])
    assert register(cairn).download(peer.medium).status_code == 502


@pytest.mark.parametrize("size", [0, 1, PIECE_BYTES, 3 * PIECE_BYTES + 1])
@pytest.mark.parametrize("step", [1, 7, PIECE_BYTES])
async def test_members_of_gzip_are_unpacked_wherever_the_pieces_end(size, step):
    async def pieces():
        for start in range(0, len(sent), step):
            yield sent[start : start + step]

    sent = gzip.compress(b"a" * size) + gzip.compress(b"b" * size)
    got = [piece async for piece in decoded("aws-chunked, GZIP", pieces())]
    assert b"".join(got) == b"a" * size + b"b" * size
    assert all(len(piece) <= PIECE_BYTES for piece in got)


@pytest.mark.parametrize("header", ["br", "zstd", "gzip, gzip"])
def test_other_compression_is_refused(cairn, peer, header):
    peer.files[SIGNED] = multipart(f"Content-Encoding: {header}\r\n".encode(), b"packed")
    assert register(cairn).download(peer.medium).status_code == 502


def test_a_file_that_is_itself_of_gzip_stays_so(cairn, peer):
    peer.files[SIGNED] = multipart(
        b"Content-Type: application/gzip\r\n", data := gzip.compress(DATA)
    )
    assert register(cairn).download(peer.medium).content == data


BROKEN = {
    "cut off": lambda: multipart(end=b""),
    "shorter than declared": lambda: multipart(b"Content-Length: 4000000\r\n", end=b""),
    "one part": lambda: (MULTIPART, b"--edge\r\n\r\n{}\r\n--edge--\r\n"),
    "no boundary": lambda: ("multipart/mixed", multipart()[1]),
    "not multipart": lambda: ("text/plain", b"text"),
    "too large": lambda: multipart(data=bytes(51 << 20)),
}


@pytest.mark.parametrize("fault", BROKEN)
def test_a_broken_answer_is_neither_served_nor_cached(cairn, peer, fault):
    user = register(cairn)
    peer.files[SIGNED] = BROKEN[fault]()
    assert user.download(peer.medium).status_code == 502
    peer.files[SIGNED] = multipart(data=b"mended")
    assert user.download(peer.medium).content == b"mended"


def test_a_quarantined_file_is_not_fetched(cairn, peer):
    peer.files[SIGNED] = multipart()
    operator(cairn).ok("POST", f"/_synapse/admin/v1/media/quarantine/{peer.medium}")
    assert register(cairn).download(peer.medium).status_code == 404
    assert peer.asked == []


@pytest.mark.parametrize("kind", ["multipart/related", "multipart/mixed; boundary=inner"])
def test_a_file_may_itself_be_multipart(cairn, peer, kind):
    page = b"--inner\r\n\r\nA saved page\r\n--inner--\r\n"
    peer.files[SIGNED] = multipart(f"Content-Type: {kind}\r\n".encode(), page)
    response = register(cairn).download(peer.medium)
    assert (response.content, response.headers["Content-Type"]) == (page, kind)


NAMES = ["9.41\u202fAM.png", "a\u3000b", "a\u200cb", "\U0001f469\u200d\U0001f4bb", "\U0001fae9"]


@pytest.mark.parametrize(
    ("sent", "name"),
    [
        *[(f"filename*=utf-8''{quote(name)}", name) for name in NAMES],
        ("filename*=utf-8''%C3%A9; filename=e", "é"),
        ("filename=two words.txt", "two words.txt"),
        ('filename="é; x.ogg"', "é; x.ogg"),
        ("filename*=utf-8''a%0D%0Ab%20c", "a\r\nb c"),
        (f'filename="{"é" * 300}.pdf"', "é" * 251 + ".pdf"),
    ],
)
def test_the_safe_part_of_a_description_is_kept(cairn, peer, sent, name):
    kind = 'text/plain; codecs="a,b"; charset=koi8-r'
    headers = f"Content-Type: {kind}\r\nContent-Disposition: inline; {sent}\r\n"
    peer.files[SIGNED] = multipart(headers.encode(), b"text")
    got = register(cairn).download(peer.medium).headers
    assert got["Content-Disposition"] == f"inline; filename*=utf-8''{quote(name)}"
    assert got["Content-Type"] == "text/plain; charset=koi8-r"


def test_each_reader_waits_for_an_upload_as_long_as_they_asked(cairn, peer):
    user, peer.refusal = register(cairn), (504, b"M_NOT_YET_UPLOADED")
    with ThreadPoolExecutor(8) as pool:
        patient = [pool.submit(user.download, peer.medium, timeout_ms=50_000) for _ in range(4)]
        assert user.download(peer.medium, timeout_ms=1000).status_code == 504
        peer.files[SIGNED] = multipart(data=b"at last")
        assert [each.result().content for each in patient] == [b"at last"] * 4
