"""An HTTPS client that records every delivery and never retries by itself."""

import http.client
import json
import socket
import ssl
import struct
import threading
import time
from urllib.parse import urlsplit

from audit.lab import Lab
from audit.record import Call, Json, Recorder

GUEST_COMMANDS = ("pause", "renew", "resume", "suspend", "wake", "reboot")
ROUTES = {
    **{verb: f"POST /v1/guests/{{}}/{verb}" for verb in GUEST_COMMANDS},
    "snapshot": "POST /v1/guests/{}/snapshots",
    "shutdown": "POST /v1/guests/{}/shutdown",
    "start": "POST /v1/guests/{}/start",
    "console": "POST /v1/guests/{}/console",
    "look": "GET /v1/guests/{}",
    "checksum": "GET /v1/guests/{}/checksum",
    "history": "GET /v1/guests/{}/history",
    "delete": "DELETE /v1/guests/{}",
    "meter": "GET /v1/guests/{}/meter",
    "recover": "POST /v1/guests/{}/recover",
    "create": "POST /v1/guests",
    "guests": "GET /v1/guests",
    "restore": "POST /v1/snapshots/{}/restore",
    "guest_snapshots": "GET /v1/snapshots?guest={}",
    "snapshots": "GET /v1/snapshots",
    "delete_snapshot": "DELETE /v1/snapshots/{}",
    "migrate": "POST /v1/migrations",
    "migration": "GET /v1/migrations/{}",
    "cancel": "POST /v1/migrations/{}/cancel",
    "drain": "POST /v1/drains",
    "drain_status": "GET /v1/drains/{}",
    "drain_migrations": "GET /v1/migrations?drain={}",
    "guest_migrations": "GET /v1/migrations?guest={}",
    "cancel_drain": "POST /v1/drains/{}/cancel",
    "hosts": "GET /v1/hosts",
    "cordon": "POST /v1/hosts/{}/cordon",
    "uncordon": "POST /v1/hosts/{}/uncordon",
    "retire": "POST /v1/hosts/{}/retire",
    "excuse": "POST /v1/hosts/{}/excuse",
    "certificate": "GET /v1/hosts/{}/certificate",
    "revoke_host": "POST /v1/hosts/{}/revoke",
    "new_token": "POST /v1/tokens",
    "tokens": "GET /v1/tokens",
    "revoke": "POST /v1/tokens/{}/revoke",
    "disks": "GET /v1/disks",
    "delete_disk": "DELETE /v1/disks/{}",
    "delete_orphan": "DELETE /v1/disks/{}?orphaned=true",
    "events": "GET /v1/events?{}",
    "import": "POST /v1/imports",
    "export": "POST /v1/exports",
    "rollout": "POST /v1/rollouts",
    "rollout_status": "GET /v1/rollouts/{}",
    "cancel_rollout": "POST /v1/rollouts/{}/cancel",
    "begin": "POST /v1/rollouts/{}/begin",
    "finish": "POST /v1/rollouts/{}/finish",
    "ready": "GET /readyz",
}
# Shorter than the longest freeze, so that some commands land after their sender has given up.
IMPATIENT = dict.fromkeys((*GUEST_COMMANDS, "look", "migration", "hosts", "ready"), 2.5)
PATIENT_S = 20.0
# Servers close idle connections, which would look like a lost reply.
IDLE_S = 4.0


def answer_delay(connection: socket.socket) -> float:
    """The time from the last byte sent to the last byte received, from Linux's `tcp_info`."""
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 56)
    since_sent_ms, _, since_received_ms = struct.unpack_from("III", info, 44)
    return float(since_sent_ms - since_received_ms) / 1000


class Connections(threading.local):
    def __init__(self) -> None:
        self.idle: dict[str, tuple[http.client.HTTPSConnection, float]] = {}


class Client:
    def __init__(self, lab: Lab, recorder: Recorder) -> None:
        self._lab = lab
        self._recorder = recorder
        self._tls = ssl.create_default_context(cafile=lab.ca)
        self._connections = Connections()
        self.made: set[str] = set()  # The guests whose create or restore it has seen succeed.

    def call(
        self,
        via: str,
        verb: str,
        subject: str = "",
        body: Json | None = None,
        *,
        alias: str = "",
        token: str = "",
        deadline: str = "",
    ) -> Call:
        """Sends one request. `alias` stands for the subject in the path, as a name for an id."""
        method, path = ROUTES[verb].format(alias or subject).split()
        body = body or {}
        headers = {
            "Authorization": f"Bearer {token or self._lab.token}",
            "Content-Type": "application/json",
        }
        if deadline:
            headers["Stillpoint-Deadline"] = deadline
        payload = json.dumps(body).encode() if method == "POST" else None
        timeout = IMPATIENT.get(verb, PATIENT_S)
        connection = self._connection(via)
        status, content_type, took = 0, "", 0.0
        sent = time.monotonic()
        try:
            if connection.sock is None:
                connection.timeout = timeout
                connection.connect()
            stream = connection.sock
            stream.settimeout(timeout)
            connection.request(method, path, payload, headers)
            response = connection.getresponse()
            took = answer_delay(stream)
            text = response.read()
            status, content_type = response.status, response.getheader("Content-Type", "")
            try:
                reply = json.loads(text)
            except ValueError:
                reply = {"not_json": repr(text[:200])}
            self._connections.idle[via] = (connection, time.monotonic())
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            reply = {"no_answer": repr(error)}
            took = timeout if isinstance(error, TimeoutError) else 0.0
        done = time.monotonic()
        call = Call(verb, subject, via, body, sent, done, took, status, content_type, reply, token)
        self._recorder.add(call)
        if call.ok and verb in ("create", "restore"):
            self.made.add(reply["id"])
        return call

    def open_file(self, via: str, snapshot: str) -> http.client.HTTPResponse:
        """Begins a fetch, which is not recorded. The response owns its connection."""
        address = urlsplit(self._lab.nodes[via].api).netloc
        connection = http.client.HTTPSConnection(address, timeout=PATIENT_S, context=self._tls)
        headers = {"Authorization": f"Bearer {self._lab.token}", "Connection": "close"}
        connection.request("GET", f"/v1/snapshots/{snapshot}/file", headers=headers)
        return connection.getresponse()

    def forget_connections(self) -> None:
        """Closes this thread's connections, whose other ends a fault may have killed."""
        while self._connections.idle:
            _, (connection, _) = self._connections.idle.popitem()
            connection.close()

    def _connection(self, via: str) -> http.client.HTTPSConnection:
        if via in self._connections.idle:
            connection, since = self._connections.idle.pop(via)
            if time.monotonic() - since < IDLE_S:
                return connection
            connection.close()
        address = urlsplit(self._lab.nodes[via].api).netloc
        return http.client.HTTPSConnection(address, context=self._tls)
