"""Email addresses, single sign-on and the OAuth 2.0 API, which need forms and cookies."""

import asyncio
from dataclasses import dataclass

from sim.wire.client import Response
from tests.endpoints.cases import Case
from tests.signon.steps import STEPS, Attempt, Step


@dataclass(frozen=True, kw_only=True)
class StepCase(Case):
    step: Step

    async def ready(self, world):
        def send():
            reply = attempt.send()
            return Response(reply.status_code, reply.content)

        attempt = await asyncio.to_thread(Attempt, self.step, world.server, world.mailbox)
        return asyncio.to_thread(send)


CASES = [StepCase(step.method, step.path, status=step.status, step=step) for step in STEPS]
