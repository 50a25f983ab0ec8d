"""A person at a browser that knows links, forms and cookies."""

import itertools
from html.parser import HTMLParser
from urllib.parse import urljoin, urlsplit

import requests

BASE_URL = "http://127.0.0.1:1"
"""Stands for a load balancer. The visitor sends each request for it to the next node."""


class Forms(HTMLParser):
    def __init__(self, text):
        super().__init__()
        self.found = []
        self.feed(text)

    def handle_starttag(self, tag, attributes):
        attributes = dict(attributes)
        if tag == "form":
            self.found.append({"action": attributes["action"], "fields": {}, "text": ""})
        elif tag == "input" and (attributes.get("type") != "checkbox" or "checked" in attributes):
            self.found[-1]["fields"][attributes["name"]] = attributes.get("value") or (
                "on" if "checked" in attributes else ""
            )

    def handle_data(self, data):
        if self.found and self.lasttag == "button":
            self.found[-1]["text"] += data


class Visitor:
    def __init__(self, *nodes):
        self.nodes = itertools.cycle(nodes)
        self.session = requests.Session()

    def open(self, url, fields=None):
        """Follows redirects, apart from one to an app."""
        while True:
            assert url.startswith("http://127.0.0.1:")
            method, headers = "GET" if fields is None else "POST", {"Host": urlsplit(url).netloc}
            if url.startswith(BASE_URL + "/"):
                url = next(self.nodes) + url.removeprefix(BASE_URL)
            self.page = self.session.request(
                method, url, data=fields, headers=headers, allow_redirects=False
            )
            target = urljoin(url, self.page.headers.get("location", ""))
            if not (self.page.is_redirect and target.startswith("http://127.0.0.1:")):
                return self.page
            url, fields = target, None

    def form(self, button=""):
        forms = [form for form in Forms(self.page.text).found if button in form["text"]]
        assert forms, self.page.text
        return urljoin(self.page.url, forms[0]["action"]), forms[0]["fields"]

    def press(self, button="", **typed):
        action, fields = self.form(button)
        return self.open(action, fields | typed)
