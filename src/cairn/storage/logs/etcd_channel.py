"""A gRPC channel to one member of etcd, which is opened again when the credentials change."""

from collections.abc import Callable
from typing import Protocol

import grpc
from aetcd import rpc

from cairn.runtime.tasks import Tasks
from cairn.storage.logs.limits import ANSWER_TIMEOUT_S

_OPTIONS = (
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_receive_message_length", 1 << 30),
)


class EtcdTls(Protocol):
    """PEM contents, and a name that is in every member's certificate."""

    @property
    def authority(self) -> bytes: ...

    @property
    def certificate(self) -> bytes: ...

    @property
    def key(self) -> bytes: ...

    @property
    def server_name(self) -> str: ...


class Stubs:
    def __init__(self, address: str, tls: EtcdTls, longest_backoff_ms: int) -> None:
        options = (
            *_OPTIONS,
            ("grpc.ssl_target_name_override", tls.server_name),
            ("grpc.max_reconnect_backoff_ms", longest_backoff_ms),
        )
        credentials = grpc.ssl_channel_credentials(tls.authority, tls.key, tls.certificate)
        self.tls = tls
        self.channel = grpc.aio.secure_channel(address, credentials, options)
        self.keys = rpc.KVStub(self.channel)
        self.cluster = rpc.ClusterStub(self.channel)
        self.maintenance = rpc.MaintenanceStub(self.channel)


class EtcdChannel:
    def __init__(self, address: str, tls: Callable[[], EtcdTls], longest_backoff_ms: int) -> None:
        self._address = address
        self._tls = tls
        self._longest_backoff_ms = longest_backoff_ms
        self._stubs = Stubs(address, tls(), longest_backoff_ms)
        self._is_open = True
        self._closing = Tasks()

    @property
    def stubs(self) -> Stubs:
        if self._is_open and (tls := self._tls()) is not self._stubs.tls:
            self._closing.spawn(self._stubs.channel.close(ANSWER_TIMEOUT_S))
            self._stubs = Stubs(self._address, tls, self._longest_backoff_ms)
        return self._stubs

    async def close(self) -> None:
        self._is_open = False
        await self._stubs.channel.close()
