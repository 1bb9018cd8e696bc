"""Loaded by schemathesis. Its workers parse source at once, which breaks Python 3.11's parser."""

import ast
import threading
from typing import Any

parse = ast.parse
lock = threading.RLock()


def parse_in_turn(*args: Any, **options: Any) -> Any:
    with lock:
        return parse(*args, **options)


ast.parse = parse_in_turn
