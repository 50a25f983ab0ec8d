"""Which voters' seats have no member, read from what etcd's files say of the seats. Pure.

A node that returns may hand its old seat to a node that has none (`seats.Readdress`). It has
stopped its member by then, so a log that holds the change holds all that the seat acknowledged.
"""

import json
from collections.abc import Collection
from contextlib import suppress

from cairn.cluster.roster import NodeEntry


class Placeholders:
    """Whatever cannot be understood counts as a seat that has a member, which is the safe side."""

    def __init__(self) -> None:
        self._urls: dict[int, set[str]] = {}
        """Where each seat's member ran."""
        self._moved: set[int] = set()

    def note_snapshot(self, store: bytes, nodes: Collection[NodeEntry]) -> None:
        """A member publishes its client address itself, so that stays when its seat moves."""
        peer_of = {_url(node.log_address): _url(node.log_peer_address) for node in nodes}
        with suppress(ValueError, KeyError, TypeError):
            members = json.loads(store)["Root"]["Children"]["0"]["Children"]["members"]
            for name, member in members["Children"].items():
                facts = {key: json.loads(each["Value"]) for key, each in member["Children"].items()}
                now = set(facts["raftAttributes"]["peerURLs"])
                published = facts.get("attributes", {}).get("clientURLs")
                ran_at = {peer_of.get(url, "") for url in published} if published else now
                self._urls[int(name, 16)] = ran_at
                if ran_at != now:
                    self.note_move(int(name, 16))

    def note_addition(self, member_id: int, context: bytes) -> None:
        with suppress(ValueError, KeyError, TypeError):
            self._urls.setdefault(member_id, set(json.loads(context)["peerURLs"]))

    def note_move(self, member_id: int) -> None:
        self._moved.add(member_id)

    def given_up_by(self, nodes: Collection[NodeEntry]) -> list[int]:
        """A node that left or changed hosts lost its seat unasked, so its member may run on."""
        urls = {_url(node.log_peer_address) for node in nodes}
        return sorted(each for each in self._moved if self._urls.get(each, set()) & urls)


def _url(address: str) -> str:
    return f"https://{address}"
