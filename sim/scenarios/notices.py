"""Checking the compacted answer as another server would, from the published key alone."""

from dataclasses import dataclass
from typing import Self

from sim.matrix.signing import Json, PublicKeys, decode_base64, is_signed_by
from sim.target import Target

KEY = "coop.kettleworth.compacted"


@dataclass(frozen=True, slots=True)
class Notary:
    server_name: str
    keys: PublicKeys

    @classmethod
    async def of(cls, target: Target) -> Self:
        http = target.connect()
        published = (await http.request("GET", "/_matrix/key/v2/server")).ok()["verify_keys"]
        http.close()
        return cls(target.server_name, {k: decode_base64(v["key"]) for k, v in published.items()})

    def is_answer(self, reply: Json, room_id: str, event_id: str | None = None) -> bool:
        """Whether the reply says, signed, that the room's history, or that event, is compacted."""
        notice = reply.get(KEY, {})
        checkpoint = notice.get("checkpoint", {})
        return (
            notice.get("status") == "compacted"
            and notice.get("room_id") == checkpoint.get("room_id") == room_id
            and event_id in (None, notice.get("event_id"))
            and all(
                is_signed_by(each, self.server_name, self.keys) for each in (notice, checkpoint)
            )
        )
