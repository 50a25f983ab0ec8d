"""A front's HTTP server, with made-up routes and no cluster behind it."""

from functools import partial
from pathlib import Path

from cairn.api.dispatch import dispatch
from cairn.api.router import Router
from cairn.api.serving import http_server
from cairn.cluster.client import Cluster
from cairn.cluster.front import Front
from cairn.cluster.settings import Settings
from cairn.net.rpc.peers import Dialer


def bare_front():
    return Front("bare", "a.test", Path(), Settings({}), Cluster("", 1, Dialer(None)))


def bare_server(routes=(), front=None):
    return http_server(front or bare_front(), partial(dispatch, Router(routes)))
