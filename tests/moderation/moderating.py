"""An operator who calls the admin API."""

from tests.operations.watching import operator_token
from tests.rigs.basics import count
from tests.rigs.members import Member

ADMIN = "/_synapse/admin"


class Operator(Member):
    def __init__(self, server):
        self.server, self.token = server, operator_token(server)


def newcomer(server, **more):
    return Member(server, f"member{next(count)}", **more)


def new_admin(server):
    admin = newcomer(server)
    Operator(server).ok("PUT", f"{ADMIN}/v1/users/{admin.id}/admin", {"admin": True})
    return admin


def refusal(answer):
    return answer[0], answer[1].get("errcode")
