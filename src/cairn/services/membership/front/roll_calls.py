"""Asking a room's other servers whether they have our members. A template changes nothing there."""

import asyncio
from secrets import token_hex

import orjson

from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import RemoteError
from cairn.federation.fetch.front.source import Source
from cairn.federation.send.front.questions import Questions
from cairn.federation.verify.front.inquiry import Inquiry
from cairn.protocol.events import Event
from cairn.runtime.clock import now_ms
from cairn.services.membership.front.requests import cited_by, draft, put, signed_pdu
from cairn.services.membership.shard import roll_calls
from cairn.services.membership.shard.roll_calls import Listed, Roll, Word

_NOT_JOINED = {Word.INVITED, Word.OUT}


async def take_roll(front: Front, room_id: str) -> None:
    if roll := await front.cluster.call(roll_calls.read_roll, room_id):
        asker = _Asker(front, room_id, roll)
        await (asker.about_members() if roll.is_joined else asker.about_departures())


class _Asker:
    def __init__(self, front: Front, room_id: str, roll: Roll) -> None:
        self._front, self._call = front, front.cluster.call
        self._room_id, self._roll = room_id, roll

    async def about_members(self) -> None:
        """While they have any one of ours, they send us what becomes of the others."""
        invited, word = [], Word.NONE
        for member in self._roll.members:
            if (word := await self._verdict(member)) not in _NOT_JOINED:
                break
            if word is Word.INVITED:
                invited.append(member.user_id)
        if word in _NOT_JOINED:
            await self._call(roll_calls.note_all_out, self._room_id, self._roll.members, invited)
        else:
            await self._end(word is not Word.NOT_YET)

    async def about_departures(self) -> None:
        """No word puts a member back. We only fetch the events, and the room judges them."""
        is_final = True
        for member in self._roll.members:
            [server] = member.moderators
            if (word := await self._word_of(server, member)) is Word.JOINED:
                await self._reconcile(server, member.user_id)
            is_final &= word not in (Word.JOINED, Word.NOT_YET)
        await self._end(is_final)

    async def _reconcile(self, server: str, user_id: str) -> None:
        """A leave of ours that was not announced is sent after all."""
        end = await self._call(roll_calls.member_event, self._room_id, user_id)
        if end and end.sender == user_id:
            await self._send(server, end)
        leave = await draft(self._front, server, self._room_id, user_id, {"membership": "leave"})
        source = Source(self._front, server, self._room_id, self._roll.survey)
        tips = await source.events(leave.event.prev_events)
        await self._call(roll_calls.receive_tips, self._room_id, server, tips)

    async def _send(self, server: str, event: Event) -> bool:
        """False if the server gave an error for it."""
        front, uri = self._front, endpoint("v1/send/{}", token_hex(8))
        pdu = orjson.Fragment(signed_pdu(front, event, self._roll.survey.version))
        body = {"origin": front.server_name, "origin_server_ts": now_ms(), "pdus": [pdu]}
        results = (await put(front, server, uri, orjson.dumps(body))).get("pdus")
        return not (isinstance(results, dict) and results.get(event.event_id))

    async def _end(self, is_final: bool) -> None:
        await self._call(roll_calls.note_not_out, self._room_id, self._roll.signs, is_final)

    async def _verdict(self, member: Listed) -> Word:
        """A moderator's server must say that the member is out, and no other that they are in."""
        words = await self._words_of(member.moderators, member)
        if _NOT_JOINED.isdisjoint(words.values()):
            return Word.NOT_YET if Word.NOT_YET in words.values() else Word.NONE
        others = [server for server in dict.fromkeys(self._roll.witnesses) if server not in words]
        words |= await self._words_of(others, member)
        if Word.JOINED in words.values() or words.get(self._roll.via) is Word.NOT_YET:
            return Word.NOT_YET
        for server in member.moderators:
            if words[server] in _NOT_JOINED and await self._has_judged_join(server, member):
                return words[server]
        return Word.NOT_YET

    async def _has_judged_join(self, server: str, member: Listed) -> bool:
        """One that may lack it, as after a restore, is sent it before the answer is confirmed."""
        front, room_id, questions = self._front, self._room_id, Questions(self._front, server)
        join = await self._call(roll_calls.member_event, room_id, member.user_id)
        if not (join and await Inquiry(front, room_id, join.event_id).is_resident(server)):
            return False
        can_tell = await questions.are_needed()
        if can_tell and await questions.has_judged(join):
            return True
        return await self._send(server, join) and not can_tell

    async def _words_of(self, servers: list[str], member: Listed) -> dict[str, Word]:
        words = await asyncio.gather(*(self._word_of(server, member) for server in servers))
        return dict(zip(servers, words, strict=True))

    async def _word_of(self, server: str, member: Listed) -> Word:
        try:
            word = await self._ask(server, member.user_id)
        except RemoteError:
            return Word.NOT_YET
        return Word.NOT_YET if word in _NOT_JOINED and server in self._roll.behind else word

    async def _ask(self, server: str, user_id: str) -> Word:
        front, room_id = self._front, self._room_id
        if (cited := await cited_by(front, server, room_id, user_id)) is None:
            # A proxy, or a server that shuts us out, also forbids a room that does not exist.
            control = await cited_by(front, server, f"!none:{front.server_name}", user_id)
            return Word.NOT_YET if control is None else Word.OUT
        return await self._call(roll_calls.word_in, room_id, user_id, list(cited))
