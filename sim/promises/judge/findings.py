"""What the judge found, promise by promise."""

from collections import Counter, defaultdict

from sim.matrix.signing import Json

PROMISES = (
    "saved",
    "state",
    "compacted",
    "timelines",
    "one_signer",
    "fresh",
    "to_device",
    "one_time_keys",
    "delivery",
    "push",
    "bounded",
    "isolated",
    "answers",
)
_EXAMPLES = 6


class Findings:
    def __init__(self) -> None:
        self.checked: Counter[str] = Counter()
        self.broken: Counter[str] = Counter()
        self._examples: defaultdict[str, list[str]] = defaultdict(list)

    def require(self, promise: str, holds: object, complaint: str, *subjects: object) -> bool:
        self.checked[promise] += 1
        if not holds:
            self.broken[promise] += 1
            examples = self._examples[promise]
            if sum(each.startswith(complaint) for each in examples) < _EXAMPLES:
                examples.append(f"{complaint}: {' '.join(map(str, subjects))}"[:600])
        return bool(holds)

    def summary(self) -> Json:
        """A promise that was never put to the test does not pass."""
        return {
            "passed": not self.broken and all(self.checked[name] for name in PROMISES),
            "checked": dict.fromkeys(PROMISES, 0) | self.checked,
            "broken": dict(self.broken),
            "examples": dict(self._examples),
        }
