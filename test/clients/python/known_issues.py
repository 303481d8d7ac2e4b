"""Calls a part of a library that a known issue breaks. Prints the server's error, or nothing if the call works.

Usage: python3 known_issues.py limits|rq|rq_worker HOST:PORT
"""

import sys

import redis


def reset_limits(address: str) -> None:
    import limits

    storage = limits.storage.storage_from_string(f"redis://{address}")
    assert isinstance(storage, limits.storage.Storage)
    limiter, limit = limits.strategies.FixedWindowRateLimiter(storage), limits.parse("1/year")
    assert limiter.hit(limit, "reset")
    storage.reset()
    assert limiter.hit(limit, "reset")


def empty_queue(address: str) -> None:
    import rq

    queue = rq.Queue("emptied", connection=redis.from_url(f"redis://{address}"))
    queue.enqueue("operator.add", 1, 2)
    queue.empty()
    assert queue.count == 0


def start_worker(address: str) -> None:
    import rq

    connection = redis.from_url(f"redis://{address}")
    rq.SimpleWorker([rq.Queue("idle", connection=connection)], connection=connection).work(burst=True, logging_level="CRITICAL")


if __name__ == "__main__":
    try:
        {"limits": reset_limits, "rq": empty_queue, "rq_worker": start_worker}[sys.argv[1]](sys.argv[2])
    except redis.ResponseError as error:
        print(error)
