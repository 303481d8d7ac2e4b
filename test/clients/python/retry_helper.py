"""Checks the source of run_with_retries on standard input against the errors with which redis-py reports a lost node."""
import sys
from typing import Any
from unittest import mock

import redis
from onetrip_exec import Key, encode_commands
from redis import exceptions

RETRIED_ERRORS: list[Exception] = [
    exceptions.ConnectionError(),
    exceptions.TimeoutError(),
    exceptions.RedisClusterException("Redis Cluster cannot be connected"),
    exceptions.ClusterError("TTL exhausted."),
    exceptions.ResponseError("UNKNOWN outcome"),
]


def main() -> None:
    namespace: dict[str, Any] = {"redis": redis, "encode_commands": encode_commands}
    exec(sys.stdin.read(), namespace)
    for error in RETRIED_ERRORS:
        client = mock.Mock(**{"fcall.side_effect": [error, [98]]})
        replies = namespace["run_with_retries"](client, ["DECRBY", Key("stock"), 2])
        assert replies == [98], f"the replies after {error!r} are {replies}, expected [98]"


main()
