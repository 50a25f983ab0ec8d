"""A mail server that keeps what it gets."""

import email
import email.policy
import re

from aiosmtpd.controller import Controller

from sim.servers.ports import free_port


class Mailbox:
    def __init__(self, **options):
        self.port, self.mails, self.options = free_port(), [], options
        self.settings = {
            "email.smtp": f"smtp://127.0.0.1:{self.port}",
            "email.sender": "Chat <chat@cairn.test>",
        }

    def __enter__(self):
        self._server = Controller(
            self, "127.0.0.1", self.port, server_hostname="mail.test", **self.options
        )
        self._server.start()
        return self

    def __exit__(self, *_):
        self._server.stop()

    async def handle_DATA(self, server, session, envelope):
        message = email.message_from_bytes(envelope.content, policy=email.policy.default)
        self.mails.append((envelope.rcpt_tos, message))
        return "250 OK"

    def links_to(self, address):
        texts = [message.get_content() for to, message in self.mails if to == [address]]
        return [re.search(r"http\S+", text)[0] for text in texts]
