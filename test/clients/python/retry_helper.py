"""Checks the source of run_with_retries on standard input against the errors with which redis-py reports a lost node.

With the arguments EXECUTABLE DATA_DIRECTORY ADDRESS..., it checks it against faults of the first site of that cluster.
"""
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import TestCase, mock

import redis
from onetrip_exec import Key, encode_commands
from redis import exceptions

Helper = Callable[..., Any]

RETRIED_ERRORS: list[Exception] = [
    exceptions.ConnectionError(),
    exceptions.TimeoutError(),
    exceptions.RedisClusterException("Redis Cluster cannot be connected"),
    exceptions.ClusterError("TTL exhausted."),
    exceptions.ResponseError("UNKNOWN outcome"),
]


def check_retried_errors(run_with_retries: Helper) -> None:
    for error in RETRIED_ERRORS:
        client = mock.Mock(**{"fcall.side_effect": [error, [98]]})
        replies = run_with_retries([client], ["DECRBY", Key("stock"), 2])
        assert replies == [98], f"the replies after {error!r} are {replies}, expected [98]"


def check_raised_errors(run_with_retries: Helper) -> None:
    for error in [exceptions.AuthenticationError("WRONGPASS"), exceptions.ResponseError("CHECKFAILED 0 stock")]:
        client = mock.Mock(**{"fcall.side_effect": [error, [98]]})
        with TestCase().assertRaises(type(error)):
            run_with_retries([client], ["DECRBY", Key("stock"), 2])


def time_increment(run_with_retries: Helper, sites: list[redis.Redis], key: Key, expected_value: int) -> float:
    start = time.monotonic()
    replies = run_with_retries(sites, ["TOKEN", key, f"{key}{expected_value}"], ["INCR", key])
    assert replies[1] == expected_value, f"the replies are {replies}, expected the value {expected_value}"
    return time.monotonic() - start


def check_failover(run_with_retries: Helper, executable: str, data_directory: str, *addresses: str) -> None:
    sites = [redis.Redis.from_url(f"redis://{address}", socket_timeout=10) for address in addresses]
    for index, actions in enumerate([["heal"], ["partition site0"], ["heal", "pause site0"], ["resume site0", "kill site0"]]):
        for action in actions:
            subprocess.run([executable, "fault", "--data-dir", data_directory, *action.split()], check=True)
        with ThreadPoolExecutor() as pool:
            control = pool.submit(time_increment, run_with_retries, sites[1:], Key("control"), index + 1)
            seconds = time_increment(run_with_retries, sites, Key("count"), index + 1)
        print(f"after {actions}: {seconds:.2f} s, and {control.result():.2f} s at a surviving site")
        # On an overloaded machine, the surviving site is slow too.
        assert seconds <= max(1.5, 0.5 + 2 * control.result()), "expected at most 1.5 s"
    assert sites[1].get("count") == b"4", "expected each of 4 increments once"


def main() -> None:
    namespace: dict[str, Any] = {"redis": redis, "encode_commands": encode_commands}
    exec(sys.stdin.read(), namespace)
    if len(sys.argv) > 1:
        check_failover(namespace["run_with_retries"], *sys.argv[1:])
    else:
        check_retried_errors(namespace["run_with_retries"])
        check_raised_errors(namespace["run_with_retries"])


main()
