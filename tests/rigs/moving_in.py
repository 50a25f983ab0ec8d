"""A stock Synapse on PostgreSQL, and the standby that takes its place."""

import shutil
import tempfile
from pathlib import Path

import pytest

from sim.servers.postgres import Postgres
from sim.servers.synapse import Synapse
from tests.rigs.basics import need, parallel, until

PEPPER = "a pinch of pepper"
SMALL_DATABASE = {"shared_buffers": "64MB", "max_connections": "50", "fsync": "off"}
both_ways = pytest.mark.parametrize("way", ["stopped", "live"])


class OldServer(Synapse):
    """As in a real deployment, its role in the database is no superuser."""

    def __init__(self, world, **config):
        super().__init__(world.root / "synapse", world.authority, config=config)
        # For root, PostgreSQL runs as another user, who cannot enter pytest's folders.
        folder = Path(tempfile.mkdtemp(prefix="cairn-postgres-"))
        folder.chmod(0o711)
        self.world, self.settings = world, {}
        self.follower = None
        self.postgres = Postgres(folder / "data", self.directory / "postgres.log", SMALL_DATABASE)
        self.sql, self.config_file = self.postgres.sql, self.directory / "homeserver.yaml"
        self.media = self._data / "media"
        world.cleanups.callback(shutil.rmtree, folder)
        world.cleanups.callback(self.postgres.stop)
        world.adopt(self)

    def _launch(self, timeout_seconds):
        if not self.postgres.directory.exists():
            self.postgres.start(timeout_seconds)
            self.sql("CREATE ROLE homeserver LOGIN; GRANT ALL ON SCHEMA public TO homeserver")
        super()._launch(timeout_seconds)

    def _config(self):
        place = {"host": "127.0.0.1", "port": self.postgres.port, "database": "postgres"}
        return super()._config() | {
            "database": {"name": "psycopg2", "args": place | {"user": "homeserver", "cp_max": 5}},
            "password_config": {"pepper": PEPPER},
            "background_updates": {"sleep_enabled": False},
        }

    def await_no_rows(self, rows):
        need(until(lambda: not self.sql(f"SELECT 1 FROM {rows} LIMIT 1"), 120, 0.05), rows)

    def retire(self):
        """Stop it, once it is fit to be moved."""
        self.await_no_rows("background_updates")
        self.stop()
        self.await_no_rows("pg_stat_activity WHERE usename = 'homeserver'")

    def standby(self, *argv, settings=None, name=None, takes_ports=True):
        """Running, by default on the ports that the stopped Synapse has left."""
        new = self.world.blank(settings, name=name)
        new.server_name = self.server_name
        if takes_ports:
            new.port, new.federation_port = self.port, self.federation_port
        return new.up("--standby", "--shards", 4, *(argv or ("--budget", "2GB")))

    def begin_live_move(self, *argv):
        """Gives a standby that has copied all there is so far, and forwards to this Synapse."""
        self.follower = self.standby(*argv, takes_ports=False)
        self.await_no_rows("background_updates")
        source = "--from-synapse", self.config_file, "--synapse-url", self.client_url
        self.follower.must("move", "start", *source, timeout=500)
        return self.follower

    def copy_so_far(self, way):
        """If the way is live, whatever happens from now on reaches the standby as a change."""
        if self.follower:
            self.follower.must("move", "start")
        elif way == "live":
            self.begin_live_move()

    def move(self, *accepted, settings=None):
        """The manual's steps, or the rest of a live move. Gives the new server, on our ports."""
        if self.follower:
            self.follower.must("move", "cutover", *(f"--accept={loss}" for loss in accepted))
            return self.yield_ports(settings)
        self.retire()
        new = self.standby(settings=settings)
        new.must("move", "start", "--from-synapse", self.config_file)
        new.must("move", "cutover", *(f"--accept={loss}" for loss in accepted))
        return new

    def yield_ports(self, settings=None):
        """Stop, and restart the cluster of the live move on our ports."""
        parallel(lambda server: server.stop(), (self, new := self.follower))
        new.port, new.federation_port = self.port, self.federation_port
        new.settings |= settings or {}
        return new.up()
