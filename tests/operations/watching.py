"""Plain HTTP to a test cluster, as an operator's tools speak it."""

import http.client
import json
from dataclasses import dataclass
from urllib.parse import urlsplit

from prometheus_client.parser import text_string_to_metric_families

ADMIN = "/_cairn/admin/v1"


@dataclass
class Answer:
    status: int
    body: bytes

    def json(self):
        return json.loads(self.body)


def ask(url, path, token=None, method="GET", body=None, headers=None, timeout_s=30):
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout_s)
    headers = {**({"Authorization": f"Bearer {token}"} if token else {}), **(headers or {})}
    try:
        connection.request(
            method, path, json.dumps(body) if isinstance(body, dict) else body, headers
        )
        response = connection.getresponse()
        return Answer(response.status, response.read())
    finally:
        connection.close()


def watcher_token(cairn):
    return cairn.run("dashboard", "--token").stdout.strip()


def operator_token(cairn):
    return (cairn.data / "secrets/admin.secret").read_text().strip()


class Metrics:
    def __init__(self, url, token):
        answer = ask(url, f"{ADMIN}/metrics", token)
        assert answer.status == 200, answer
        families = text_string_to_metric_families(answer.body.decode())
        self.samples = [sample for family in families for sample in family.samples]

    def total(self, name, **labels):
        return sum(
            sample.value
            for sample in self.samples
            if sample.name == f"cairn_{name}" and labels.items() <= sample.labels.items()
        )
