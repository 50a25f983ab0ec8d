import io

import pytest

from cairn.runtime import cores


@pytest.mark.parametrize(("quota", "share"), [(2, 0.25), (1, 0.5)])
def test_the_machines_load_is_that_of_the_cores_that_may_be_used(monkeypatch, quota, share):
    def busy_s(now_s, idle_s):
        rows = [f"cpu{n} 7 7 7 {int(s * cores._TICKS_PER_S)} 0 7 7" for n, s in enumerate(idle_s)]
        text = "\n".join(["cpu  9 9 9 9 9 9 9", *rows, "intr 5"]).encode()
        monkeypatch.setattr(cores, "open", lambda *_: io.BytesIO(text), raising=False)
        monkeypatch.setattr(cores, "monotonic_s", lambda: now_s)
        return cores.machine_busy_s()

    monkeypatch.setattr(cores.os, "sched_getaffinity", lambda _: {0, 2})
    monkeypatch.setattr(cores, "usable_cores", lambda: quota)
    assert busy_s(110, [15, 3, 20]) - busy_s(100, [10, 3, 10]) == pytest.approx(10 * share)
