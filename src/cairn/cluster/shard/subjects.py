"""What an ordered operation writes, so that no late call undoes a newer one. See `late_calls`."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Subject:
    """Unless it says more, an operation may conflict with any other on the same user or room."""

    value: str = ""
    """Names what it replaces. Give it for any later step of a request, and for all that write the
    same value. The request may then end just before this step, as it might in a crash."""
    of: tuple[str, ...] = ()
    """The parameters that say which such value, beside the first."""
    is_apart: bool = False
    """It conflicts only with writes of the same value, so it waits for no others."""


def membership_of(parameter: str) -> Subject:
    return Subject("membership", (parameter,), is_apart=True)
