"""Checkpoints: signed, one for each number, chained, and true to the oracle's state."""

import hashlib

from sim.matrix.signing import Json, PublicKeys, encode_base64, is_signed_by, signed_bytes
from sim.promises.judge.findings import Findings
from sim.promises.judge.graph import Graph


class Checkpoints:
    def __init__(self, server_name: str, keys: PublicKeys, findings: Findings) -> None:
        self._server_name = server_name
        self._keys = keys
        self._require = findings.require
        self._seen: dict[tuple[str, int], bytes] = {}

    def meet(self, graph: Graph, checkpoint: Json) -> None:
        key, text = (graph.room, checkpoint["number"]), signed_bytes(checkpoint)
        if key not in self._seen:
            signed = is_signed_by(checkpoint, self._server_name, self._keys)
            self._require("compacted", signed, "a bad signature", checkpoint)
            self._judge_digest(graph, checkpoint)
        first = self._seen.setdefault(key, text)
        self._require("one_signer", first == text, "two checkpoints share a number", first, text)

    def judge_chain(self, graph: Graph, chain: list[Json]) -> None:
        """Call it last: every checkpoint that was ever shown must still be in the chain."""
        previous = None
        for number, checkpoint in enumerate(chain, 1):
            self.meet(graph, checkpoint)
            follows = (checkpoint["number"], checkpoint["previous"]) == (number, previous)
            self._require("compacted", follows, "a broken chain", checkpoint)
            previous = _hash(signed_bytes(checkpoint))
        is_whole = (graph.room, len(chain) + 1) not in self._seen
        self._require("saved", is_whole, "a checkpoint is gone", graph.room, len(chain) + 1)

    def _judge_digest(self, graph: Graph, checkpoint: Json) -> None:
        tips = checkpoint["extremities"]
        is_known = all(tip in graph.oracle.state_after for tip in tips)
        if self._require("state", is_known, "a checkpoint cites an unknown event", checkpoint):
            ids = graph.oracle.resolve(tips).values()
            digest = _hash(b"".join(sorted(hashlib.sha256(each.encode()).digest() for each in ids)))
            is_true = digest == checkpoint["state_digest"]
            self._require("state", is_true, "a checkpoint's digest differs", checkpoint)


def _hash(data: bytes) -> str:
    return encode_base64(hashlib.sha256(data).digest())
