"""A front's HTTP server, with made-up routes and no cluster behind it."""

from functools import partial
from types import SimpleNamespace

from cairn.api.dispatch import dispatch
from cairn.api.router import Router
from cairn.api.serving import http_server
from cairn.cluster.client import Cluster
from cairn.net.rpc.peers import Dialer


def bare_server(routes=(), front=None):
    front = front or SimpleNamespace(cluster=Cluster("", 1, Dialer(None)))
    return http_server(front, partial(dispatch, Router(routes)))
