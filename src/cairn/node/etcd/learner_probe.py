"""Telling a slow learner from one that is gone, without holding up the warden."""

import asyncio

from cairn.cluster.deployment.access import Access
from cairn.cluster.roster import NodeEntry
from cairn.node.etcd.standing import QUICK_ANSWER_S, Phase, ask_each, standing

PATIENCE_S = 8.0
"""For a learner's answer, and for how long that then counts. A dead process is refused at once."""


class LearnerProbe:
    """A question outlasts the admission that put it, so a later one hears a late answer."""

    def __init__(self, access: Access) -> None:
        self._access = access
        self._clock = asyncio.get_running_loop().time
        self._member_id = 0
        self._question: asyncio.Task[bool] | None = None
        self._answered_at = 0.0

    async def may_learn(self, node: NodeEntry, member_id: int) -> bool:
        question = self._question
        if question and question.done() and self._clock() > self._answered_at + PATIENCE_S:
            question = None
        if question is None or member_id != self._member_id:
            question = asyncio.create_task(self._is_learning(node))
        self._member_id, self._question = member_id, question
        await asyncio.wait([question], timeout=QUICK_ANSWER_S)
        if not question.done():
            return True
        self._question = None
        return question.result()

    async def _is_learning(self, node: NodeEntry) -> bool:
        call = self._access.dialer.call
        answers = await ask_each([node], lambda at: call(at, standing), PATIENCE_S)
        self._answered_at = self._clock()
        return any(it.phase is Phase.LEARNING and not it.is_stalled for it in answers.values())
