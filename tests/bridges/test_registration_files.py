"""A bad registration file gets an error that names the fault."""

import pytest

from cairn.cluster.deployment.home import SetupError
from cairn.services.accounts.bridge_files import read_registration

GOOD = """id: irc
url: http://10.0.0.5:9898/
as_token: sesame
hs_token: "other"
sender_localpart: ircbot
rate_limited: false
de.sorunome.msc2409.push_ephemeral: true
io.element.msc4190: true
namespaces:
  users:
  - {regex: '@irc_.*', exclusive: true, group_id: '+irc:home.test'}
  aliases: []
"""


def read(tmp_path, text, encoding="utf-8"):
    (file := tmp_path / "irc.yaml").write_text(text, encoding)
    return read_registration(file, "home.test")[1]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_synapses_form_is_read(tmp_path, encoding):
    found = read(tmp_path, GOOD.replace("\n", "\r\n"), encoding)
    assert (found.url, found.bot) == ("http://10.0.0.5:9898", "@ircbot:home.test")
    assert (
        not found.is_rate_limited
        and found.ephemeral_fields
        and b"sesame" not in found.as_token_hash
    )


@pytest.mark.parametrize(
    ("old", "new", "words"),
    [
        (GOOD, "", "not a bridge's registration"),
        ("url: http://10.0.0.5:9898/\n", "", "missing required field `url`"),
        ("http://10.0.0.5:9898/", "10.0.0.5:9898", "url must be"),
        ("http://10.0.0.5:9898/", "unix:/run/bridge.sock", "url must be"),
        ("9898", "98980", "url must be"),
        ("sesame", "12345", "as_token"),
        ("sesame", '""', "as_token must be"),
        ("sesame", "sesame: x", "on line 3"),
        ("ircbot", '"@ircbot:home.test"', "sender_localpart must be"),
        ("@irc_.*", "@irc_(.*", "not a regular expression"),
        ("exclusive: true", "exclusive: 'yes'", "users[0].exclusive"),
        ("rate_limited: false", "ip_range_whitelist: [nowhere]", "ip_range_whitelist"),
    ],
)
def test_a_fault_is_named(tmp_path, old, new, words):
    with pytest.raises(SetupError) as refusal:
        read(tmp_path, GOOD.replace(old, new))
    assert words in str(refusal.value) and "sesame" not in str(refusal.value).partition(".yaml")[2]
