"""Contents of events and EDUs, about as large and as compressible as real ones."""

import hashlib
import itertools
import random
import time
from collections.abc import Sequence

from sim.matrix.signing import Json, encode_base64

_LETTERS = "eeeeeetttttaaaaoooiiinnnsssrrrhhlldcumfpgwybvk"
_VOCABULARY = 5000
_CIPHERTEXT_BYTES = 303
_OLM_BYTES = 600
_MARKER_BYTES = 15


def _invent_words() -> list[str]:
    rng = random.Random("words")
    lengths = (rng.randint(2, 5 if rank < 100 else 9) for rank in range(_VOCABULARY))
    return ["".join(rng.choices(_LETTERS, k=length)) for length in lengths]


_WORDS = _invent_words()
_WORD_WEIGHTS = list(itertools.accumulate(1 / rank for rank in range(1, _VOCABULARY + 1)))


def message(rng: random.Random, marker: str, sender: str, encrypted: bool) -> tuple[str, Json]:
    """An event's type and content. Plain bodies average 80 characters."""
    if not encrypted:
        words = rng.choices(_WORDS, cum_weights=_WORD_WEIGHTS, k=rng.randint(1, 22))
        return "m.room.message", {"msgtype": "m.text", "body": f"{marker} {' '.join(words)}"}
    device = hashlib.shake_128(sender.encode()).digest(69)
    return "m.room.encrypted", {
        "algorithm": "m.megolm.v1.aes-sha2",
        "ciphertext": marker + encode_base64(rng.randbytes(_CIPHERTEXT_BYTES - _MARKER_BYTES)),
        "device_id": device[:5].hex().upper(),
        "sender_key": encode_base64(device[5:37]),
        "session_id": encode_base64(device[37:]),
    }


def receipt(room_id: str, user_id: str, event_id: str) -> Json:
    read = {user_id: {"event_ids": [event_id], "data": {"ts": time.time_ns() // 1_000_000}}}
    return {"edu_type": "m.receipt", "content": {room_id: {"m.read": read}}}


def typing(rng: random.Random, room_id: str, user_id: str) -> Json:
    content = {"room_id": room_id, "user_id": user_id, "typing": rng.random() < 0.5}
    return {"edu_type": "m.typing", "content": content}


def presence(rng: random.Random, user_id: str) -> Json:
    status = "online" if rng.random() < 0.8 else "unavailable"
    update = {"user_id": user_id, "presence": status, "last_active_ago": rng.randrange(60_000)}
    return {"edu_type": "m.presence", "content": {"push": [update]}}


def room_key(
    rng: random.Random, stage: int, sender: str, user_id: str, devices: Sequence[str]
) -> Json:
    """A to-device message for each. Its `stage` lets the recipient count it, and after the first
    its `id` names the device."""
    message_id = rng.randbytes(8).hex()
    bodies = {
        device: {
            "stage": stage,
            "id": f"{message_id} {device}" if place else message_id,
            "ciphertext": encode_base64(rng.randbytes(_OLM_BYTES)),
        }
        for place, device in enumerate(devices)
    }
    return {
        "edu_type": "m.direct_to_device",
        "content": {
            "sender": sender,
            "type": "m.room.encrypted",
            "message_id": message_id,
            "messages": {user_id: bodies},
        },
    }
