"""Moving bytes into and out of the `ssl` module, which does all of TLS.

The event loop's own layer keeps a large buffer for each connection, and OpenSSL's memory buffers
stay as large as the most that they ever held. So bytes go through those a slice at a time.
"""

import ssl

RECORD_BYTES = 16 << 10
WRITE_SLICE_BYTES = 4 << 10


class Records:
    __slots__ = ("incoming", "is_over", "outgoing", "tls")

    def __init__(self, context: ssl.SSLContext, server_name: str | None = None) -> None:
        """With a `server_name`, this is the client's side."""
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, self.outgoing, server_name is None, server_name)
        self.is_over = False
        """The other side has said that it will send no more, or has broken the protocol."""

    def encrypt(self, data: bytes) -> bytes:
        tls, outgoing = self.tls, self.outgoing
        if len(data) <= WRITE_SLICE_BYTES:
            tls.write(data)
            return outgoing.read()
        records, start = [], 0
        while piece := data[start : start + WRITE_SLICE_BYTES]:
            start += tls.write(piece)
            records.append(outgoing.read())
        return b"".join(records)

    def decrypt(self, data: bytes) -> bytes:
        """This also takes the end of a handshake. Afterwards `outgoing` may have bytes to send."""
        if len(data) > RECORD_BYTES:
            return self._decrypt_slices(data)
        incoming, plain = self.incoming, b""
        incoming.write(data)
        try:
            # A read takes one whole record, so nothing is left behind inside OpenSSL.
            while incoming.pending and not self.is_over:
                record = self.tls.read(RECORD_BYTES)
                plain += record
                self.is_over = not record
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            self.is_over = True
        return plain

    def _decrypt_slices(self, data: bytes) -> bytes:
        starts = range(0, len(data), RECORD_BYTES)
        return b"".join([self.decrypt(data[start : start + RECORD_BYTES]) for start in starts])
