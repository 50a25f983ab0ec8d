import io
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from PIL import Image

from tests.accounts.members import Device, eventually, operator, register

UPLOAD = "/_matrix/media/v3/upload"
ADMIN = "/_synapse/admin/v1"
MIB = 1 << 20


def picture(size, kind="PNG", mode="RGB", **options):
    encoded = io.BytesIO()
    Image.new(mode, size).save(encoded, kind, **options)
    return encoded.getvalue()


def thumbnail_size(user, medium, width, height, method):
    response = user.download(medium, "thumbnail", width=width, height=height, method=method)
    assert response.status_code == 200, response.text
    return Image.open(io.BytesIO(response.content)).size


@pytest.mark.parametrize("size", [0, 1, 2 * MIB, 2 * MIB + 1, 7 * MIB])
def test_a_file_comes_back_whole(cairn, size):
    user, data = register(cairn), random.Random(size).randbytes(size)
    assert user.download(user.upload(data)).content == data


def test_many_small_uploads_at_once_all_find_space(cairn):
    user = register(cairn)
    with ThreadPoolExecutor(24) as pool:
        assert len(set(pool.map(user.upload, [b"%d" % number for number in range(48)]))) == 48


def test_ranges_cross_chunks(cairn):
    user, data = register(cairn), random.Random(1).randbytes(5 * MIB)
    medium = user.upload(data)
    spans = {f"{MIB}-{4 * MIB}": data[MIB : 4 * MIB + 1], "-10": data[-10:], "7-": data[7:]}
    for span, expected in spans.items():
        response = user.download(medium, headers={"Range": f"bytes={span}"})
        assert response.status_code == 206 and response.content == expected
    assert user.download(medium, headers={"Range": f"bytes={5 * MIB}-"}).status_code == 416


def test_a_head_states_the_length_of_the_file(cairn):
    user = register(cairn)
    path = f"/_matrix/client/v1/media/download/{user.upload(b'x' * 5000)}"
    assert user.request("HEAD", path).headers["content-length"] == "5000"


def test_only_members_download(cairn):
    medium, anyone = register(cairn).upload(b"private"), Device(cairn.client_url)
    assert anyone.download(medium).status_code == 401
    assert anyone.refusal("GET", f"/_matrix/media/v3/download/{medium}") == (404, "M_NOT_FOUND")


@pytest.mark.parametrize(
    ("content_type", "name", "disposition"),
    [
        ("text/plain; charset=utf-8", "a.txt", 'inline; filename="a.txt"'),
        ("text/html", None, "attachment"),
        ("image/svg+xml", None, "attachment"),
        ("image/png;x=,text/html", None, "attachment"),
        ("image/png", 'é"\r\nX: 1', "inline; filename*=utf-8''%C3%A9%22%0D%0AX%3A%201"),
    ],
)
def test_headers_keep_a_file_from_running(cairn, content_type, name, disposition):
    user = register(cairn)
    headers = user.download(user.upload(b"<script>", content_type, filename=name)).headers
    assert headers["Content-Disposition"] == disposition
    assert headers["Content-Security-Policy"].startswith("sandbox;")


def test_a_reserved_id_is_filled_once_by_its_owner(cairn):
    user, other = register(cairn), register(cairn)
    medium = user.ok("POST", "/_matrix/media/v1/create")["content_uri"].removeprefix("mxc://")
    path = f"{UPLOAD}/{medium}"
    assert other.download(medium, timeout_ms=0).json()["errcode"] == "M_NOT_YET_UPLOADED"
    assert other.refusal("PUT", path, data=b"theirs") == (403, "M_FORBIDDEN")
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(other.download, medium)
        user.ok("PUT", path, data=b"mine")
        assert waiting.result().content == b"mine"
    assert user.refusal("PUT", path, data=b"again") == (409, "M_CANNOT_OVERWRITE_MEDIA")


def test_thumbnails_have_the_right_shape(cairn):
    user = register(cairn)
    wide = user.upload(picture((1000, 500)), "image/png")
    assert thumbnail_size(user, wide, 40, 40, "crop") == (96, 96)
    assert thumbnail_size(user, wide, 320, 240, "scale") == (320, 160)
    assert thumbnail_size(user, wide, 5000, 5000, "scale") == (1000, 500)
    turned = Image.Exif()
    turned[0x0112] = 6
    photo = user.upload(picture((1200, 600), "JPEG", exif=turned), "image/jpeg")
    assert thumbnail_size(user, photo, 320, 240, "scale") == (120, 240)


def test_bad_images_get_no_thumbnail(cairn):
    user = register(cairn)
    cases = [
        (picture((8000, 8000), mode="1"), 413),
        (picture((500, 500))[:20], 400),
        (picture((10, 10), "TIFF"), 400),
    ]
    for data, status in cases:
        medium = user.upload(data, "image/png")
        assert user.download(medium, "thumbnail", width=32, height=32).status_code == status


def test_quarantine_hides_a_file_and_its_thumbnails(cairn):
    user, boss = register(cairn), operator(cairn)
    medium = user.upload(picture((64, 64)), "image/png")
    thumbnail_size(user, medium, 32, 32, "crop")
    assert user.refusal("POST", f"{ADMIN}/media/quarantine/{medium}")[0] == 403
    assert boss.ok("POST", f"{ADMIN}/user/{user.user_id}/media/quarantine")["num_quarantined"] == 1
    assert user.download(medium).status_code == 404
    assert user.download(medium, "thumbnail", width=32, height=32, method="crop").status_code == 404
    boss.ok("POST", f"{ADMIN}/media/unquarantine/{medium}")
    assert user.download(medium).status_code == 200


def test_limits_hold_and_deleting_frees_quota_and_disk(start_cairn):
    server = start_cairn(settings={"media.max_size": "5MiB", "media.quota": "8MiB"})
    user, data = register(server), random.Random(2).randbytes(5 * MIB)
    assert user.refusal("POST", UPLOAD, data=iter([data, b"!"])) == (413, "M_TOO_LARGE")
    first = user.upload(data)
    assert user.refusal("POST", UPLOAD, data=data[: 4 * MIB]) == (403, "M_FORBIDDEN")
    user.upload(data[: 3 * MIB])
    operator(server).ok("DELETE", f"{ADMIN}/media/{first}")
    assert user.download(first).status_code == 404

    def vault_bytes():
        return sum(
            file.stat().st_size for file in server.data.glob("nodes/*/*/s*/*") if file.is_file()
        )

    eventually(lambda: 3 * MIB <= vault_bytes() < 4 * MIB)
    user.upload(data)


def test_a_quarantine_hides_earlier_and_later_copies_until_it_is_lifted(cairn):
    users, boss, data = [register(cairn) for _ in range(3)], operator(cairn), picture((61, 67))
    earlier, medium = (user.upload(data, "image/png") for user in users[:2])
    other = users[0].upload(picture((67, 61)), "image/png")
    thumbnail_size(users[0], earlier, 32, 32, "crop")

    def statuses(*media):
        shape = {"width": 32, "height": 32, "method": "crop"}
        kinds = ("download", "thumbnail")
        return {users[0].download(m, kind, **shape).status_code for m in media for kind in kinds}

    boss.ok("POST", f"{ADMIN}/user/{users[1].user_id}/media/quarantine")
    later = users[2].upload(data, "image/png")
    assert (statuses(earlier, medium, later), statuses(other)) == ({404}, {200})
    boss.ok("POST", f"{ADMIN}/media/unquarantine/{medium}")
    assert statuses(earlier, medium, later) == {200}
