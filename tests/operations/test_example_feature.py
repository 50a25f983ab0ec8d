"""The feature in the manual's "Adding a feature" works on a running server."""

from pathlib import Path

MANUAL = Path(__file__).parents[2] / "docs/developers/architecture.md"


async def test_a_nickname_is_stored_and_read(tmp_path, monkeypatch, start_cairn, new_user):
    example = MANUAL.read_text().partition("```python\n")[2].partition("```")[0]
    (tmp_path / "sitecustomize.py").write_text(example)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    ada = await new_user(start_cairn(shards=2))

    async def ask(method, body=None):
        return await ada.request(method, "/org.example/nickname", body, version="unstable")

    assert (await ask("PUT", {"nickname": "Countess"})).status == 200
    assert (await ask("PUT", {"nickname": "x" * 101})).status == 413
    assert (await ask("GET")).ok() == {"nickname": "Countess"}
