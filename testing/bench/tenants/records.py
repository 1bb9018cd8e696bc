#!/usr/bin/env python3
"""Prints a tenant's records of ids, numbers and English. Each begins with its own checksum."""

import gzip
import json
import random
import sys
import uuid
import zlib
from collections.abc import Iterator

COUNTS = {"postgres": 1_200_000, "redis": 1_500_000, "nginx": 500_000}


def is_right(number: int, record: bytes) -> bool:
    return record[:8] == b"%08x" % zlib.crc32(record[8:], number)


def records(tenant: str) -> Iterator[tuple[int, str]]:
    """Its words are as frequent as in a dictionary's prose, and no sentence comes twice."""
    with gzip.open("/usr/share/dictd/gcide.dict.dz") as dictionary:
        text = dictionary.read().decode("ascii", "ignore")
    words = [word for word in text.split() if word.strip(".,;").isalpha()]
    draw = random.Random(tenant)
    for number in range(COUNTS[tenant]):
        starts = draw.choices(range(len(words)), k=draw.randint(4, 28))
        order = {
            "order": number,
            "token": str(uuid.UUID(int=draw.getrandbits(128))),
            "customer": draw.randrange(5_000_000),
            "price": round(draw.lognormvariate(3, 1), 2),
            "placed": 1_700_000_000 + 11 * number,
            "status": draw.choice(["open", "shipped", "shipped", "returned"]),
            "review": " ".join(word for at in starts for word in words[at : at + 4]),
        }
        body = json.dumps(order)
        yield number, f"{zlib.crc32(body.encode(), number):08x}{body}"


def main(tenant: str) -> None:
    for number, record in records(tenant):
        if tenant == "redis":
            words = ("SET", f"order:{number}", record)
            sys.stdout.write("*3\r\n" + "".join(f"${len(w)}\r\n{w}\r\n" for w in words))
        else:
            print(number, record, sep="\t")


if __name__ == "__main__":
    main(sys.argv[1])
