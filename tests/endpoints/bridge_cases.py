"""The routes of bridges. The bridge answers every request with an empty object."""

import json

from tests.bridges.scripted import answering_bridge
from tests.endpoints.account_cases import operator
from tests.endpoints.cases import cases_under

v1, v3 = cases_under("/_matrix/client/v1/"), cases_under("/_matrix/client/v3/")


async def bridge(w):
    (device := w.device()).access_token = "the token of a bridge"
    fields = json.dumps(answering_bridge("irc", device.access_token)).encode()
    await w.raw((await operator(w))["by"], "POST", "/_cairn/admin/v1/bridges", fields)
    return {"by": device}


CASES = [
    v1("POST appservice/irc/ping", {}, bridge),
    v3("PUT directory/list/appservice/net/{room}", {"visibility": "public"}, bridge),
    v3("GET thirdparty/protocols", prepare=bridge),
    v3("GET thirdparty/protocol/irc", prepare=bridge),
    v3("GET thirdparty/location/irc", prepare=bridge),
]
