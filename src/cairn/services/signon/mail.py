"""Sending mail. The request waits for the mail server's answer, so a failure is reported."""

import asyncio
import logging
from email.message import EmailMessage
from email.utils import formatdate, make_msgid

import aiosmtplib

from cairn.cluster.front import Front
from cairn.federation.outside import web
from cairn.protocol.errors import MatrixError, retry_later
from cairn.protocol.identifiers import split_server_name
from cairn.runtime.clock import wall_s
from cairn.services.signon.settings import EmailSettings

logger = logging.getLogger(__name__)

MAX_CONNECTIONS, MAX_QUEUED = 4, 100
TIMEOUT_S = 20.0


class Mailer:
    def __init__(self, front: Front) -> None:
        self._settings = front.settings.of(EmailSettings)
        self._host = split_server_name(front.server_name)[0]
        self._tls = web(front).tls
        self._connections = asyncio.Semaphore(MAX_CONNECTIONS)
        self._queued = 0

    async def send(self, address: str, subject: str, text: str) -> None:
        if self._queued >= MAX_QUEUED:
            raise retry_later("Too much mail is waiting to be sent", 10_000)
        message = EmailMessage()
        message["From"], message["To"], message["Subject"] = self._settings.sender, address, subject
        message["Date"], message["Message-ID"] = formatdate(wall_s()), make_msgid(domain=self._host)
        message["Auto-Submitted"] = "auto-generated"
        message.set_content(text, cte="7bit")  # Keeps a link on one line.
        self._queued += 1
        try:
            async with asyncio.timeout(TIMEOUT_S), self._connections:
                await self._submit(address, message)
        except (aiosmtplib.SMTPException, OSError) as error:
            logger.warning("The mail server %s took no mail: %r", self._settings.smtp, error)
            reason = "The mail could not be sent. Try again later, or tell an admin"
            raise MatrixError(502, "M_UNKNOWN", reason) from None
        finally:
            self._queued -= 1

    async def _submit(self, address: str, message: EmailMessage) -> None:
        settings, server = self._settings, self._settings.server()
        is_tls = server.scheme == "smtps"
        # None uses STARTTLS where it is offered. A password is never sent without TLS.
        start_tls = True if settings.user and not is_tls else None
        await aiosmtplib.send(
            message,
            recipients=[address],
            hostname=server.hostname,
            port=server.port,
            username=settings.user or None,
            password=settings.secret or None,
            local_hostname=self._host,
            use_tls=is_tls,
            start_tls=start_tls if settings.tls else False,
            tls_context=self._tls,
        )
