from tests.overload.crowds import crowd  # noqa: F401
