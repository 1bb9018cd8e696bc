#!/usr/bin/env python3
"""Starts a tenant's server, warms it, and then keeps asking it and checks every answer.

It reports and takes orders on the first disk, as the test guest does. `verify` checks an even
sample of the data, and that the server has every write which it confirmed.
"""

import hashlib
import http.client
import importlib
import mmap
import os
import random
import subprocess
import sys
import time
from pathlib import Path
from typing import Protocol
from urllib.parse import quote

from records import COUNTS, is_right

PAGE = 4096
REPORT_EVERY_S = 0.25
WRITE_SHARE = 0.2
# A request goes to item `items * u ** SKEW`, for a uniform u: half go to 0.4% of them.
SKEW = 8
# A prime, which scatters the busy items.
STRIDE = 1_000_003


def run(command: str, *more: str) -> None:
    subprocess.run([*command.split(), *more], check=True)


class Server(Protocol):
    items: int
    requests_s: int

    def read(self, number: int) -> bool:
        """Whether the answer was right."""

    def write(self, number: int) -> None: ...

    def writes(self) -> int:
        """By the server's count."""


class Postgres:
    items, requests_s = COUNTS["postgres"], 50

    def __init__(self) -> None:
        start = "runuser -u postgres -- pg_ctl -D postgres -w -t 600 -l postgres/log start -o"
        run(start, "-k /tmp -c shared_buffers=512MB")
        connection = importlib.import_module("psycopg2").connect(
            "host=/tmp user=postgres"
        )
        connection.autocommit = True
        self._sql = connection.cursor()
        self._sql.execute("select pg_prewarm('orders'), pg_prewarm('orders_pkey')")

    def read(self, number: int) -> bool:
        self._sql.execute("select body from orders where id = %s", [number])
        return is_right(number, self._sql.fetchone()[0].encode())

    def write(self, number: int) -> None:
        self._sql.execute(
            "update orders set visits = visits + 1 where id = %s; insert into visits values (%s)",
            [number, number],
        )

    def writes(self) -> int:
        self._sql.execute(
            "select coalesce(sum(visits), 0) from orders where id in (select id from visits)"
        )
        return int(self._sql.fetchone()[0])


class Redis:
    items, requests_s = COUNTS["redis"], 100

    def __init__(self) -> None:
        run("redis-server --dir redis --daemonize yes --save", "")
        while subprocess.getoutput("redis-cli ping") != "PONG":
            time.sleep(1)
        self._redis = importlib.import_module("redis").Redis("127.0.0.1")

    def read(self, number: int) -> bool:
        return is_right(number, self._redis.get(f"order:{number}"))

    def write(self, number: int) -> None:
        self._redis.hincrby("visits", number)

    def writes(self) -> int:
        return sum(map(int, self._redis.hvals("visits")))


class Java:
    requests_s = 10

    def __init__(self) -> None:
        self._sums = Path("java/sums").read_text().split()
        self.items, self._writes = len(self._sums), 0
        command = "java -Xms1400m -Xmx1400m -XX:+UseSerialGC -cp java Index java/source"
        self._index = subprocess.Popen(
            command.split(),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )

    def _ask(self, verb: str, number: int) -> bool:
        assert self._index.stdin and self._index.stdout
        self._index.stdin.write(f"{verb} {number}\n")
        return self._index.stdout.readline().strip() == self._sums[number]

    def read(self, number: int) -> bool:
        return self._ask("read", number)

    def write(self, number: int) -> None:
        self._writes += self._ask("write", number)

    def writes(self) -> int:
        return self._writes


class Nginx:
    requests_s = 20

    def __init__(self) -> None:
        lines = Path("nginx.sums").read_text().splitlines()
        self._files = [line.split(maxsplit=1) for line in lines]
        self.items = len(lines)
        run("sh -c", "find nginx -type f -exec cat {} + >/dev/null")
        run("nginx -c /tenant/nginx.conf")
        self._http = http.client.HTTPConnection("127.0.0.1")

    def _get(self, path: str) -> bytes:
        self._http.request("GET", path)
        return self._http.getresponse().read()

    def read(self, number: int) -> bool:
        digest, path = self._files[number]
        return hashlib.md5(self._get(quote(path[1:]))).hexdigest() == digest

    def write(self, number: int) -> None:
        """All that it writes is its log."""
        self._get(f"/html/index.html?visit={number}")

    def writes(self) -> int:
        # It logs a request after answering it.
        self.read(0)
        return Path("nginx.log").read_bytes().count(b"?visit=")


SERVERS: dict[str, type[Server]] = {
    "postgres": Postgres,
    "redis": Redis,
    "java": Java,
    "nginx": Nginx,
}


class Client:
    def __init__(self, server: Server) -> None:
        self._server = server
        self._disk = os.open("/dev/vda", os.O_RDWR | os.O_DIRECT)
        self._counts = dict.fromkeys(
            ["orders", "answers", "writes", "errors", "verified"], 0
        )

    def ask(self) -> None:
        items = self._server.items
        number = int(items * random.random() ** SKEW) * STRIDE % items
        if random.random() < WRITE_SHARE:
            self._server.write(number)
            self._counts["writes"] += 1
        else:
            self._counts["errors"] += not self._server.read(number)
        self._counts["answers"] += 1

    def verify(self) -> None:
        sample = random.sample(range(self._server.items), 10 * self._server.requests_s)
        self._counts["errors"] += sum(not self._server.read(n) for n in sample)
        self._counts["errors"] += self._server.writes() != self._counts["writes"]
        self._counts["verified"] += 1

    def report(self) -> None:
        with mmap.mmap(-1, PAGE) as block:
            os.preadv(self._disk, [block], PAGE)
            number, _, order = block[:].rstrip(b"\0").decode().partition(" ")
        if int(number or 0) > self._counts["orders"]:
            self._counts["orders"] = int(number)
            if order == "verify":
                self.verify()
        words = (f" {name}={count}" for name, count in self._counts.items())
        with mmap.mmap(-1, PAGE) as block:
            block.write(f"boots=1{''.join(words)}".encode())
            os.pwritev(self._disk, [block], 0)


def main(tenant: str) -> None:
    server = SERVERS[tenant]()
    client, reported = Client(server), 0.0
    while True:
        began = time.monotonic()
        client.ask()
        if began > reported + REPORT_EVERY_S:
            client.report()
            reported = began
        time.sleep(max(0, began + 1 / server.requests_s - time.monotonic()))


if __name__ == "__main__":
    main(sys.argv[1])
