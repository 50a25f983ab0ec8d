from tests.federation.conftest import new_user

__all__ = ["new_user"]
